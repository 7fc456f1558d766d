#!/bin/bash
# The engine moves a qcow2 file with a bitmap, whose locks stay on each host. a's daemons die after the commit, and root tries `virsh resume`
# there before b has opened the image. The bar refuses that, but a's QEMU has loaded the bitmap, and must not store it as it ends.
. "$(dirname "$0")/lib/hosts.sh"
# The overlays share their upper layer, which decant cannot see.
COMMON="vouched_directories = ['/srv/vms/unlocked']"
host a; TABLE="socket = \"$W/relay.sock\"" host b
touch "$W/steps"; python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" &
mkdir "$W/server" "$W/shared/unlocked"; image=$W/server/disk
on a qemu-img create -q -f qcow2 "$image" 16M; on a qemu-img bitmap --add "$image" one; truncate -s 32M "$image"; chown 64055:64055 "$image"
for h in a b; do
    mkdir "$W/work-$h"
    on $h mount -nt overlay -o "index=off,lowerdir=$W/shared/unlocked,upperdir=$W/server,workdir=$W/work-$h" server /srv/vms/unlocked || fail mount
done
guest() { v $1 qemu-monitor-command --hmp web "qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend \"$2\"" >/dev/null || fail "$2"; }
boot a web "<disk type='file'><source file='/srv/vms/unlocked/disk'/><driver type='qcow2' cache='none'/><target dev='vda' bus='virtio'/></disk>"
guest a 'write 8M 64k'
fleet a b; await 60 listed web || fail "web is not listed"
# The job, which keeps the resume from QEMU, is lost only with libvirtd.
echo "306: kill -9 ${AGENT[a]} ${LIBVIRTD[a]}; touch $W/killed; until [ -e $W/tried ]; do sleep 0.05; done" >"$W/steps"
decant vm migrate web --to b --no-wait --postcopy never || fail "the order"
await 120 test -e "$W/killed" || fail "no commit"
end "${LIBVIRTD[a]}" 2>/dev/null; start_libvirtd a; v a resume web 2>"$W/refused"; touch "$W/tried"
await 120 runs b web && grep 'page cache still in use' "$W/refused" || fail "the bar has refused nothing"
guest b 'write -P 85 0 4M'; guest b flush
before=$(cksum <"$image")
start_agent a
has_left() { local names; names=$(v a list --all --name) && [ -z "$names" ]; }
await 120 has_left || bug "a keeps the domain: $(state a web)"
[ "$(cksum <"$image")" = "$before" ] || bug "a's copy has written the image that the guest uses on b"
runs b web && [ "$(stat -c %u "$image")" = 64055 ] || bug "the guest has lost its disk"
fine "its disk is whole"
