#!/bin/bash
# hard-reboot.sh destroy|linger|crash precopy|postcopy [by-stream]: in a rollout, a domain's QEMU ends, and its tenant starts it again.
# With `linger`, that destroy's QEMU has no memory left for 3 s before its process ends.
# After a `virsh destroy` nothing is lost, and the rollout must go on. A QEMU that has crashed must pause it.
. checks/findings/events/lib.sh
# The destroy empties host a, which would rightly be handed over. So a gate holds that until the tenant's start.
has_gate() { [ "$1" != crash ] && [ "$2" = precopy ]; }
! has_gate "$@" || export GATE="test ! -e $W/shut || ! echo >>$W/refusals"
set_up "" ""
if [ "$2" = precopy ]; then home=a; throttle a 3mbit; else home=b; hold_postcopy web; fi
decant rollout start a --no-doctor --no-wait >"$W/outcome" 2>&1 || fail "$(cat "$W/outcome")"
if [ $home = a ]; then await 90 is_sending || fail "no precopy"; else to_held_postcopy web; fi
if has_gate "$@"; then
    touch "$W/refusals" "$W/shut"
    # A second run begins only once the controller has the first's answer.
    await 30 eval "[ \$(wc -l <$W/refusals) -ge 2 ]" || fail "the gate does not shut"
fi
if [ "$1" = linger ]; then
    pid=$(qemu_pid a web); python3 checks/findings/events/linger.py "$pid" "$W/traced" &
    # The engine then goes for more pages.
    { await 30 test ! -e "/proc/$pid/exe"; throttle a 1gbit; } &
    await 10 test -e "$W/traced" || fail "no tracer"
    v a destroy web >/dev/null
else
    # The agent stands still meanwhile, so that it does not fail on a QEMU that is only about to end.
    kill -STOP "${AGENT[$home]}"
    if [ "$1" = destroy ]; then v $home destroy web >/dev/null; else kill -9 "$(qemu_pid $home web)"; fi
    await 30 is_in $home "shut off" || fail "QEMU does not end"
    kill -CONT "${AGENT[$home]}"
fi
await 60 eval "decant migration list | grep -Eq ' (failed|completed) '" || fail "the move does not end"
[ "$1" = crash ] || decant --json migration list | grep -q guest-shut-down || bug "the destroy passes for a fault: $(decant --json migration list | grep message)"
# The rollout has drained a by now, and decant's hook says how to start a domain there all the same.
await 30 eval "rm -f $W/$home/run/libvirt/decant-drained; v $home start web" || fail "start"
let_pages_go
is_paused() { decant rollout status | grep -q paused; }
if [ "$1" = crash ]; then await 30 is_paused || bug "a crashed QEMU does not pause the rollout"; fine "the rollout is paused"; fi
await 90 eval "is_paused || listed web ' b .*running'" || bug "the VM is not listed on b: $(decant vm list)"
sleep 3; ! is_paused || bug "$(decant rollout status | head -n 1)"
await 20 eval '! v a dominfo web' || bug "the source keeps a definition"
rm -f "$W/shut"
! has_gate "$@" || await 30 eval "decant rollout status | grep -q '^a: drained, and handed over'" || bug "a is not handed over: $(decant rollout status)"
fine "the rollout goes on: $(decant migration list | tail -n 2)"
