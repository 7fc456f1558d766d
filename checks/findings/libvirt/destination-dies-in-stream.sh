#!/bin/bash
# The destination's QEMU dies in the precopy of QEMU's stream, ten times. The guest must run on.
# A limit on bandwidth keeps the source's migration thread asleep, which widens the race in which a QEMU before 11 aborts.
# With `virsh`, stock libvirt makes the moves, with --parallel and no decant.
# With `pause`, it dies once, in the pause, under QEMU 11.1.
[ "$1" != pause ] || export SUITE=trixie-backports
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; FILL=96 boot a web "" "$BY_LIBVIRT"
[ "$1" = virsh ] || fleet a b
if [ "$1" = pause ]; then
    await 60 listed web || fail "not listed"
    throttle a 100mbit
    await 60 decant vm migrate web --to b --max-downtime 60s --no-wait || fail "no move"
    is_paused() { [[ $(state a web) = paused* ]]; }
    await 60 is_paused || fail "no pause"
    sleep 0.5; end "$(qemu_pid b web)"
    await 30 advances a web || bug "the guest stays frozen: $(v a qemu-monitor-command web query-status)"
    throttle a 10gbit; migrate web b; await 30 advances b web || bug "it moves no more"
    fine "the guest ran on"
fi
is_sending() { v a domjobinfo web | grep -q 'Memory processed: .* MiB'; }
is_over() { [ -z "$(v b list --name)" ] && ! v a domjobinfo web | grep -q Unbounded; }
for round in $(seq 10); do
    if [ "$1" = virsh ]; then
        v a migrate --live --p2p --parallel --parallel-connections 16 --bandwidth 12 web qemu+tcp://b/system >/dev/null 2>&1 &
    else
        await 60 listed web || fail "not listed"
        await 60 decant vm migrate web --to b --bandwidth 100mbit --no-wait || fail "no move"
    fi
    await 60 is_sending || fail "no precopy"
    end "$(qemu_pid b web)"
    await 60 is_over || fail "the move does not end"
    { sleep 0.5; runs a web; } || bug "the source's QEMU died in round $round: $(grep -h Assertion "$W/a/var/log/libvirt/qemu/web.log")"
done
fine "the guest ran on"
