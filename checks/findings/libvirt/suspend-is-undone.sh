#!/bin/bash
# `virsh suspend` on the source in precopy succeeds. The guest must still be paused once it has moved.
# Before `passed-on`, `direct` leaves out `--p2p`. With `own` the call's caller suspends it, and with `not-live` libvirt does: then it must run.
# shellcheck disable=SC2016,SC2034 # `await` evaluates those.
. "$(dirname "$0")/lib/hosts.sh"
if [ ${#PASSED_ON[@]} != 0 ]; then
    TABLE=$PROXY; host a; host b; FILL=96 boot a web; throttle a 10mbit; start_proxy
    [ "$1" = direct ] || PASSED_ON+=(--p2p)
    call() { on a timeout 180 virsh -q -c 'qemu+unix:///system?socket=/run/proxy.sock' migrate "${PASSED_ON[@]}" "$@" web qemu+tcp://b/system >"$W/outcome" 2>&1; }
    if [ "$1" = own ] || [ "$1" = not-live ]; then
        if [ "$1" = own ]; then call --live --timeout 3; else call; fi & call=$!
        await 120 eval '[[ $(state a web) = paused* ]]' || fail "no suspend"
        sent() { v a domjobinfo web --rawstats | sed -n 's/^memory_processed: //p'; }
        before=$(sent); await 120 eval '[ -s "$W/outcome" ] || [ "$(sent)" -gt $((before + 2000000)) ]' || fail "no precopy"
        throttle a 10gbit; wait $call
        await 40 advances b web || bug "its caller's own pause has kept the guest: $(cat "$W/outcome")"
        fine "it runs on b"
    fi
    call --live & call=$!
    await 120 eval 'v a domjobinfo web | grep -q "Memory processed"' || fail "no precopy"
    v a suspend web || fail "suspend"
    await 40 test -s "$W/outcome"; throttle a 10gbit; wait $call
    ! { runs a web || runs b web; } || bug "the guest that was suspended runs"
    grep -q 'someone has suspended' "$W/outcome" || bug "its caller is not told why: $(cat "$W/outcome")"
    call --live; [[ $(state b web) = paused* ]] || bug "the next call does not move it as it is: $(cat "$W/outcome")"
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
