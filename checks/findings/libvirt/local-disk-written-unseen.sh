#!/bin/bash
# local-disk-written-unseen.sh soon|down|power-cut: someone writes to the local disk that a domain has just left on a. It must not come back over that.
#   soon  the domain had come to a only a moment before
#   down  a's agent is down from the end of the move until after the write. That file must be kept, and the domain may come back.
#   power-cut  b loses power as the disk is copied to it, and is written before its agent is back. With no write, a retry may use the place.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = '$W/a.sock'" host a; host b
touch "$W/steps"; python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
file=/var/lib/libvirt/images/web.qcow2
HOST=b disk $file >/dev/null; FILL=40 boot a web "$(disk $file)"
fleet a b
move() { migrate web "$1"; runs "$1" web; }
scribble() { [ -e "$W/$1$file" ] || HOST=$1 disk $file >/dev/null; on "$1" qemu-io -c 'write -P 0xab 0 1M' $file >/dev/null || fail qemu-io; }
has_left() { [ -z "$(state a web)" ]; }
is_back() { decant --json host list >"$W/hosts" && ! grep -q '"unreachable_reason": "' "$W/hosts"; }
case $1 in
soon) move b && move a && move b && await 60 has_left && await 60 test ! -e "$W/a$file" || fail "the first moves"; scribble a ;;
down)
    # 307 is Confirm.
    echo "307: kill -9 ${AGENT[a]}" >"$W/steps"
    await 60 decant vm migrate web --to b --no-wait && await 120 test ! -s "$W/steps" && await 60 has_left || fail "it has not left"
    [ -e "$W/a$file" ] || fail "a's agent has seen it leave"
    scribble a; before=$(md5sum <"$W/a$file")
    start_agent a; await 60 is_back && await 60 listed web 'b .*running' && await 60 test ! -e "$W/a$file" || bug "the file is never set aside"
    move a || bug "the domain cannot come back"
    [ "$(cat "$W/a$file".decant-old-* | md5sum)" = "$before" ] || bug "the other data was overwritten"
    fine "the file was kept" ;;
power-cut)
    cut_power() {
        is_ordered() { decant vm migrate web --to b --no-wait --bandwidth 8mbit; }
        is_written() { on b qemu-io -rUc 'read -P 7 0 64k' "$(on b sh -c "echo $file.decant-partial-*")"; }
        is_over() { ! decant migration list | grep -Eq ' (setup|active) ' && listed web 'a .*running'; }
        await 60 is_ordered && await 120 is_written || fail "no copy"
        power_off b; power_on b; ip neigh flush all; on a ip neigh flush all
        "$@"; start_agent b; await 60 is_back && await 120 is_over || fail "the move does not end"
    }
    v a qemu-monitor-command --hmp web 'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "write -P 7 0 64k"' >/dev/null || fail "the guest's write"
    cut_power true; cut_power scribble b; home=b ;;
*) fail "which?" ;;
esac
! move "${home:-a}" || bug "the other data was overwritten"
grep -q 'holds other data' "$W/outcome" || fail "the move failed for another reason"
fine "the move back was refused"
