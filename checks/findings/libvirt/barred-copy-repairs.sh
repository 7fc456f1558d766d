#!/bin/bash
# The engine moves a qcow2 file with lazy refcounts, whose locks stay on each host as with NFS's `nolock`. a's agent dies in postcopy, and
# root tries `virsh resume` there. The bar refuses that, but QEMU has opened the image first, and must not repair it under the guest.
. "$(dirname "$0")/lib/hosts.sh"
# The overlays share their upper layer, which decant cannot see.
COMMON="vouched_directories = ['/srv/vms/unlocked']"
host a; host b
mkdir "$W/server" "$W/shared/unlocked"; image=$W/server/disk
on a qemu-img create -q -f qcow2 -o lazy_refcounts=on "$image" 16M; truncate -s 32M "$image"; chown 64055:64055 "$image"
for h in a b; do
    mkdir "$W/work-$h"
    on $h mount -nt overlay -o "index=off,lowerdir=$W/shared/unlocked,upperdir=$W/server,workdir=$W/work-$h" server /srv/vms/unlocked || fail mount
done
FILL=100 boot a web "<disk type='file'><source file='/srv/vms/unlocked/disk'/><driver type='qcow2' cache='none'/><target dev='vda' bus='virtio'/></disk>"
fleet a b; await 60 listed web || fail "web is not listed"; throttle a 30mbit; hold_postcopy web
decant vm migrate web --to b --no-wait 2>"$W/said" || {
    grep 'lazy refcounts' "$W/said" && runs a web && fine "it is refused, with the reason" || fail "$(cat "$W/said")"; }
to_held_postcopy web; end "${AGENT[a]}"
v b qemu-monitor-command --hmp web 'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "write -P 85 0 4M"' >/dev/null || fail "the write"
before=$(cksum <"$image"); v a resume web
[ "$(cksum <"$image")" = "$before" ] || bug "a's refused resume has written the image that the guest uses on b"
fine "its disk is whole"
