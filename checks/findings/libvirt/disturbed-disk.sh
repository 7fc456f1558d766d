#!/bin/bash
# disturbed-disk.sh CASE: a guest's disk is disturbed as it moves. The guest must run on, on either host.
#   locked   another program locks its disk between the commit and Finish
#   hung     a write to its disk begins to hang just before the pause
#   copied   its disk is local, and b's QEMU stands still as the copy begins
export TRUST=1
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
for h in a b; do
    TABLE="socket = '$W/$h.sock'" host $h; touch "$W/$h.steps"
    python3 "$LIB/relay.py" "$W/$h.sock" "$W/$h/run/libvirt/libvirt-sock" steps "$W/$h.steps" &
done
# 306 is Finish, and 34 pauses.
case $1 in
locked)
    boot a web "$(disk /srv/vms/web.qcow2)"
    lock="nsenter -t ${INIT[a]} -m stdbuf -oL qemu-io -c length -c 'sleep 600000' /srv/vms/web.qcow2"
    echo "306: $lock >$W/locker & echo \$! >$W/pid; until [ -s $W/locker ]; do sleep 0.05; done; touch $W/struck" >"$W/b.steps"
    heal() { kill "$(cat "$W/pid")"; } ;;
hung)
    cc -O2 -w -pthread "$LIB/../../host/src/storage.c" -o "$W/storage" || fail "cc"
    mkdir "$W/shared/far"; truncate -s 1M "$W/disk"
    "$W/storage" "$W/disk" "$W/shared/far" || fail "this needs FUSE"
    for h in a b; do power_off $h; power_on $h; on $h mount -n --bind "$W/shared/far" /srv/vms/far; done
    boot a web "<disk type='file'><driver type='raw'/><source file='/srv/vms/far/disk'/><target dev='vda' bus='virtio'/></disk>"
    write="qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend \"aio_write 0 4k\""
    echo "34: touch $W/disk.hang-write; nsenter -t ${INIT[a]} -m virsh qemu-monitor-command --hmp web '$write'; touch $W/struck" >"$W/a.steps"
    heal() { rm "$W/disk.hang-write"; } ;;
copied)
    boot a web "$(disk /var/lib/libvirt/images/web.qcow2)"; patience=3
    echo "blockdev-add nbd: kill -STOP \$(cat $W/b/run/libvirt/qemu/web.pid); touch $W/struck" >"$W/a.steps"
    heal() { kill -CONT "$(qemu_pid b web)"; } ;;
*) fail "which?" ;;
esac
fleet a b; await 60 listed web || fail "web is not listed"
{ decant vm migrate web --to b --no-wait && await 120 test -e "$W/struck"; } || fail "the move did not get that far"
# shellcheck disable=SC2317,SC2329 # `await` calls it.
runs_somewhere() { advances a web || advances b web; }
await 60 eval '! advances a web' && await "${patience:-10}" runs_somewhere; is_frozen=$?
heal; await 120 runs_somewhere || fail "the guest does not go on afterwards"
[ $is_frozen = 0 ] || bug "the guest stood still for as long as its disk was $1"
fine "the guest ran on"
