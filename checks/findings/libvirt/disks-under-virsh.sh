#!/bin/bash
# disks-under-virsh.sh CASE: what stock libvirt, with no agent, does to a guest whose disk is disturbed as it migrates.
#   swapped  the files of its two disks swap names just before Perform
#   locked   another program locks its disk between Perform and Finish
#   hung     a write to its disk hangs, while the guest runs on
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; touch "$W"/{a,b}.steps
for h in a b; do python3 "$LIB/relay.py" "$W/$h.sock" "$W/$h/run/libvirt/libvirt-sock" steps "$W/$h.steps" & done
await 60 test -S "$W/a.sock" -a -S "$W/b.sock" || fail "no relay"
move() { on a timeout 120 virsh -q -c "qemu+unix:///system?socket=$W/a.sock" migrate --live "$@" web "qemu+unix:///system?socket=$W/b.sock" tcp://b; }
guest_io() { v "$1" qemu-monitor-command --hmp web "qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend \"$2\"" >/dev/null; }
# 305 is Perform, and 306 is Finish.
case $1 in
swapped)
    devices=$(disk /srv/vms/one.qcow2; disk /srv/vms/two.qcow2 vdb)
    on a qemu-io -c 'write -P 0x32 0 1M' /srv/vms/two.qcow2 >/dev/null || fail qemu-io
    boot a web "$devices"
    echo "305: cd $W/shared; mv one.qcow2 x; mv two.qcow2 one.qcow2; mv x two.qcow2" >"$W/a.steps"
    move; at=a; [ -z "$(state b web)" ] || at=b
    guest_io $at 'read -v 0 16' || fail "cannot ask for a read"
    await 60 grep -aq '^00000000:' "$W/$at/var/log/libvirt/qemu/web.log" || fail "cannot read the disk"
    ! grep -aq '^00000000:  32' "$W/$at/var/log/libvirt/qemu/web.log" || bug "the guest's first disk is now its second, on $at" ;;
locked)
    boot a web "$(disk /srv/vms/web.qcow2)"
    lock="nsenter -t ${INIT[a]} -m stdbuf -oL qemu-io -c length -c 'sleep 600000' /srv/vms/web.qcow2"
    echo "306: $lock >$W/locker & until [ -s $W/locker ]; do sleep 0.05; done" >"$W/b.steps"
    move; [ -s "$W/locker" ] || fail "nothing has locked the disk"
    runs a web || runs b web || bug "the guest runs nowhere: a $(state a web), b $(state b web)" ;;
hung)
    cc -O2 -w -pthread "$LIB/../../host/src/storage.c" -o "$W/storage" || fail "cc"
    mkdir "$W/shared/far"; truncate -s 1M "$W/disk"
    for h in a b; do on $h "$W/storage" "$W/disk" /srv/vms/far || fail "this needs FUSE"; done
    boot a web "<disk type='file'><driver type='raw'/><source file='/srv/vms/far/disk'/><target dev='vda' bus='virtio'/></disk>"
    touch "$W/disk.hang-write"; guest_io a 'aio_write 0 4k' || fail "cannot ask for a write"
    await 60 advances a web || fail "the guest stopped before any move"
    move --unsafe &
    # shellcheck disable=SC2317,SC2329 # `await` calls it.
    has_stopped() { ! advances a web && [ -n "$(state b web)" ]; }
    await 60 has_stopped && sleep 10
    advances a web || advances b web; is_frozen=$?
    rm "$W/disk.hang-write"; await 60 advances b web || fail "the guest does not go on once the write has ended"
    [ $is_frozen = 0 ] || bug "the guest was frozen for as long as the write hung" ;;
*) fail "which?" ;;
esac
fine "the guest is unharmed"
