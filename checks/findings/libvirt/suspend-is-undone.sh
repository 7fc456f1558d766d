#!/bin/bash
# `virsh suspend` on the source in precopy succeeds. The guest must still be paused once it has moved.
# With `own` the proxy's caller suspends it, to force its move through: then it must run.
# shellcheck disable=SC2016,SC2034 # `await` evaluates those.
. "$(dirname "$0")/lib/hosts.sh"
if [ "$1" = own ]; then
    TABLE=$PROXY; host a; host b; FILL=96 boot a web; throttle a 10mbit
    by_proxy web --timeout 3 & call=$!
    await 120 eval '[[ $(state a web) = paused* ]]' || fail "no suspend"
    sent() { on a cat /sys/class/net/eth0/statistics/tx_bytes; }
    before=$(sent); await 120 eval '[ -s "$W/outcome" ] || [ "$(sent)" -gt $((before + 2000000)) ]' || fail "no precopy"
    throttle a 10gbit; wait $call
    await 40 advances b web || bug "its caller's own pause has kept the guest: $(cat "$W/outcome")"
    fine "it runs on b"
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
