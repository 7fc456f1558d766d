#!/bin/bash
# local-disk-written-unseen.sh soon|down|power-cut: someone writes to the local disk that a domain has just left on a. It must not come back over that.
#   soon  the domain had come to a only a moment before
#   down  a's agent is down from precopy until after the write. With no write, the domain may come back.
#   power-cut  b loses power as the disk is copied to it, and is written before its agent is back. With no write, a retry may use the place.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
file=/var/lib/libvirt/images/web.qcow2
HOST=b disk $file >/dev/null; FILL=40 boot a web "$(disk $file)"
fleet a b
move() { migrate web "$1"; runs "$1" web; }
scribble() { on a qemu-io -c 'write -P 0xab 0 1M' $file >/dev/null || fail qemu-io; }
has_left() { [ -z "$(state a web)" ]; }
is_back() { decant --json host list >"$W/hosts" && ! grep -q '"unreachable_reason": "' "$W/hosts"; }
leave_unseen() {
    is_ordered() { decant vm migrate web --to b --no-wait --bandwidth 8mbit; }
    sent() { nsenter -t "${INIT[a]}" -n tc -s qdisc show dev eth0 | awk '/Sent/ { print $2; exit }'; }
    throttle a 10gbit; local before=$(sent); is_copying() { [ "$(sent)" -gt $((before + 2000000)) ]; }
    await 60 is_ordered && await 120 is_copying || fail "no precopy"
    end "${AGENT[a]}"
    v a qemu-monitor-command --hmp web 'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "write 2M 64k"' >/dev/null || fail "the guest's write"
    v a migrate-setspeed web 10000; await 120 has_left || fail "libvirt did not finish"
    "$@"; start_agent a; await 60 is_back && await 60 listed web 'b .*running' || fail "web is not on b"
}
case $1 in
soon) move b && move a && move b && await 60 has_left || fail "the first moves"; sleep 0.1; scribble ;;
down)
    leave_unseen true; move a || bug "the domain cannot come back to its own disk"
    leave_unseen eval 'sleep 0.1; scribble' ;;
power-cut)
    cut_power() {
        is_ordered() { decant vm migrate web --to b --no-wait --bandwidth 8mbit; }
        is_written() { [ "$(stat -c %y "$W/b$file")" != "$made" ] && on b qemu-io -rUc 'read -P 7 0 64k' $file; }
        is_over() { ! decant migration list | grep -Eq ' (setup|active) ' && listed web 'a .*running'; }
        local made=$(stat -c %y "$W/b$file")
        await 60 is_ordered && await 120 is_written || fail "no copy"
        power_off b; power_on b; ip neigh flush all; on a ip neigh flush all
        "$@"; start_agent b; await 60 is_back && await 120 is_over || fail "the move does not end"
    }
    scribble() { on b qemu-io -c 'write -P 0xab 0 1M' $file >/dev/null || fail qemu-io; }
    v a qemu-monitor-command --hmp web 'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "write -P 7 0 64k"' >/dev/null || fail "the guest's write"
    cut_power true; cut_power scribble; home=b ;;
*) fail "which?" ;;
esac
! move "${home:-a}" || bug "the other data was overwritten"
grep -q 'holds other data' "$W/outcome" || fail "the move failed for another reason"
fine "the move back was refused"
