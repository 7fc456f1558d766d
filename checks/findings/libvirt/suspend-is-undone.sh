#!/bin/bash
# `virsh suspend` on the source in precopy succeeds. The guest must still be paused once it has moved.
. "$(dirname "$0")/lib/hosts.sh"
if [ ${#PASSED_ON[@]} != 0 ]; then
    TABLE=$PROXY; host a; host b; FILL=96 boot a web; throttle a 20mbit; by_proxy web & call=$!
    await 120 eval 'v a domjobinfo web | grep -q "Memory processed"' || fail "no precopy"
    v a suspend web || fail "suspend"
    throttle a 10gbit; wait $call
    ! runs b web || bug "the guest that was suspended runs"
    [[ $(state b web) = paused* ]] || fail "it has not moved"
    fine "it is paused"
fi
host a; host b; FILL=96 boot a web; fleet a b; throttle a 20mbit
await 60 listed web; decant vm migrate web --to b --postcopy never --no-wait || fail "no move"
await 60 phase active || fail "no precopy"
v a suspend web || fail "suspend"
# QEMU's stream tells of a suspend only while it still runs.
[ -z "$CARRIER_MARK" ] || await 20 grep -q 'has suspended the guest' "$W/a-agent.log"
throttle a 10gbit; await 60 phase completed || fail "the move does not complete"
! runs b web || bug "the guest that was suspended runs"
v b resume web || bug "its resume is refused"
await 40 advances b web || bug "it cannot be resumed"
fine "it is $(state b web)"
