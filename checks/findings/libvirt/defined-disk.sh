#!/bin/bash
# defined-disk.sh other|stale|control: the definition names a local disk that the running domain does not have, as after
# `virsh attach-disk --config`. The next start on the destination must find that disk's data.
# other: b has another file of that path. stale: b has the copy that the domain once left there. control: the disk is attached live too.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; file=/var/lib/libvirt/images/data.raw
put() { echo "$2" | dd of="$W/$1$file" conv=notrunc status=none; }
attach() { v "$1" attach-disk web $file vdb --subdriver raw --cache none "${@:2}" >/dev/null || fail "attach-disk"; }
slots="<controller type='pci' model='pcie-root'/>$(for _ in 1 2 3 4; do echo "<controller type='pci' model='pcie-root-port'/>"; done)"
if [ "$1" = stale ]; then
    truncate -s 16M "$W/b$file"; put b "January"
    boot b web "$(disk /srv/vms/web.qcow2)<controller type='scsi' model='virtio-scsi'/><disk type='file'><driver type='raw' cache='none'/><source file='$file'/><target dev='sda' bus='scsi'/></disk>"
    fleet a b; migrate web a; runs a web || fail "it did not move"; await 60 listed web 'a *running'
    v a detach-disk web sda --live >/dev/null || fail "detach-disk"; put a "web's data"
else
    boot a web "$(disk /srv/vms/web.qcow2)$slots"; truncate -s 16M "$W/a$file"; put a "web's data"
    if [ "$1" = control ]; then attach a --persistent; else attach a --config; truncate -s 16M "$W/b$file"; put b "another customer's data"; fi
    fleet a b; await 60 listed web || fail "not listed"
fi
decant host drain a --dry-run; timeout 120 decant host drain a 2>&1 | tail -n 2
[ "$1" != control ] || runs b web || bug "a disk that can be copied bars the move"
runs b web || fine "it stayed"
v b destroy web >/dev/null; v b start web >/dev/null || bug "it was moved, and no longer starts"
v b domblklist web; data=$(head -n 1 "$W/b$file" | tr -d '\0')
[ "$data" = "web's data" ] || bug "a is drained, and at its next start web's disk holds: $data"
fine "its disk came with it"
