#!/bin/bash
# The engine moves a qcow2 file with a bitmap, whose locks stay on each host. a's daemons die after the commit, and root tries `virsh resume`
# there before b has opened the image. The bar refuses that, but a's QEMU has loaded the bitmap, and would store it as it ends.
# So the guest must not run on b. It must go on at a, with its data and its bitmap.
#   late       the bitmap is made in the precopy, after the last look at the disks
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
# shellcheck source=../lib/holds.sh
. "$LIB/../../lib/holds.sh"
# The overlays share their upper layer, which decant cannot see.
COMMON="vouched_directories = ['/srv/vms/unlocked']"
host a; TABLE="socket = \"$W/relay.sock\"" host b
touch "$W/steps"; python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" &
mkdir "$W/server" "$W/shared/unlocked"; image=$W/server/disk
on a qemu-img create -q -f qcow2 "$image" 16M; [ "$1" = late ] || on a qemu-img bitmap --add "$image" one; truncate -s 32M "$image"; chown 64055:64055 "$image"
for h in a b; do
    mkdir "$W/work-$h"
    on $h mount -nt overlay -o "index=off,lowerdir=$W/shared/unlocked,upperdir=$W/server,workdir=$W/work-$h" server /srv/vms/unlocked || fail mount
done
guest() { v $1 qemu-monitor-command --hmp web "qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend \"$2\"" >/dev/null || fail "$2"; }
boot a web "<disk type='file'><source file='/srv/vms/unlocked/disk'/><driver type='qcow2' cache='none'/><target dev='vda' bus='virtio'/></disk>"
guest a 'write 8M 64k'
fleet a b; await 60 listed web || fail "web is not listed"
# The job, which keeps the resume from QEMU, is lost only with libvirtd.
add='{"execute":"block-dirty-bitmap-add","arguments":{"node":"libvirt-1-format","name":"one","persistent":true}}'
[ "$1" != late ] || hold web Precopy
echo "306: kill -9 ${AGENT[a]} ${LIBVIRTD[a]}; touch $W/killed; until [ -e $W/tried ]; do sleep 0.05; done" >>"$W/steps"
decant vm migrate web --to b --no-wait --postcopy never || fail "the order"
if [ "$1" = late ]; then
    held web Precopy; v a qemu-monitor-command web "$add" | grep -q '"return"' || fail "no bitmap"; release web Precopy
fi
await 120 test -e "$W/killed" || fail "no commit"
end "${LIBVIRTD[a]}" 2>/dev/null; start_libvirtd a; v a resume web 2>"$W/refused"; touch "$W/tried"
grep 'page cache still in use' "$W/refused" || fail "the bar has refused nothing"
# shellcheck disable=SC2317,SC2329 # `await` calls it.
is_decided() { runs b web || grep -q 'missing or in use' "$W/b-agent.log"; }
await 120 is_decided || fail "b has not decided"
! runs b web || bug "the guest runs on b, and a's copy will write its image as it ends"
start_agent a; await 120 runs a web || bug "the guest runs nowhere: $(state a web)"
# Unlike a client of NFS, b's overlay keeps the owner that it last saw, though a may have put that right since. A touch renews it.
on b touch /srv/vms/unlocked/disk
guest a 'write -P 85 0 4M'; migrate web b
runs b web && [ "$(stat -c %u "$image")" = 64055 ] || bug "the guest has lost its disk"
v b destroy --graceful web >/dev/null || fail "the stop"
on a qemu-img check "$image" && on a qemu-io -rc 'read -P 85 0 4M' "$image" || bug "the image is damaged"
on a qemu-img info "$image" >"$W/info"
if ! grep -q 'name: one' "$W/info" || grep -q in-use "$W/info"; then bug "the bitmap is lost"; fi
fine "its disk is whole"
