#!/bin/bash
# Two domains on a share one writable disk (<shareable/>) in `local_directories`. A move of one must not give it a copy of its own.
# With `control`, the disk is on the shared storage.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
file=/var/lib/libvirt/images/quorum.raw; [ "$1" != control ] || file=/srv/vms/quorum.raw
on a qemu-img create -q -f raw $file 16M
both="<disk type='file'><driver type='raw' cache='none'/><source file='$file'/><target dev='vda' bus='virtio'/><shareable/></disk>"
boot a one "$both"; boot a two "$both"
# Through the domain's own virtio disk.
io() { v "$1" qemu-monitor-command "$2" --hmp "qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend \"$3\""; }
sees() { io "$1" "$2" "read -P $3 0 4k" >"$W/read"; cat "$W/read" "$W/$1/var/log/libvirt/qemu/$2.log" | grep -E 'Pattern|read 4096' | tail -n 2 >"$W/last"; grep -q 'read 4096' "$W/last" && ! grep -q Pattern "$W/last"; }
io a two 'write -P 1 0 4k'; sees a one 1 || fail "they do not share the disk"
fleet a b; await 60 listed one && await 60 listed two || fail "not listed"
decant host drain a --dry-run
migrate one b
[ "$1" != control ] || runs b one || bug "a disk on the shared storage bars the move"
runs b one || fine "it stayed"
io a two 'write -P 2 0 4k'; io a two flush
sees b one 2 || bug "the move completed, and one no longer sees what two writes to their shared disk"
fine "they still share it"
