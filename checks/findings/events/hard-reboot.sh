#!/bin/bash
# hard-reboot.sh destroy|crash precopy|postcopy [by-stream]: in a rollout, a domain's QEMU ends, and its tenant starts it again.
# After a `virsh destroy` nothing is lost, and the rollout must go on. A QEMU that has crashed must pause it.
. checks/findings/events/lib.sh
set_up; throttle a 3mbit
decant rollout start a --no-doctor --no-wait >"$W/outcome" 2>&1 || fail "$(cat "$W/outcome")"
await 90 is_sending || fail "no precopy"
home=a; [ "$2" = precopy ] || { to_postcopy web; home=b; }
# The agent stands still meanwhile, so that it does not fail on a QEMU that is only about to end.
kill -STOP "${AGENT[$home]}"
if [ "$1" = destroy ]; then v $home destroy web >/dev/null; else kill -9 "$(qemu_pid $home web)"; fi
await 30 is_in $home "shut off" || fail "QEMU does not end"
kill -CONT "${AGENT[$home]}"
await 60 eval "decant migration list | grep -Eq ' (failed|completed) '" || fail "the move does not end"
await 30 v $home start web || fail "start"
throttle a 1gbit
is_paused() { decant rollout status | grep -q paused; }
if [ "$1" = crash ]; then await 30 is_paused || bug "a crashed QEMU does not pause the rollout"; fine "the rollout is paused"; fi
await 90 eval "is_paused || listed web ' b .*running'" || bug "the VM is not listed on b: $(decant vm list)"
sleep 3; ! is_paused || bug "$(decant rollout status | head -n 1)"
await 20 eval '[ -z "$(state a web)" ]' || bug "the source keeps a definition"
fine "the rollout goes on: $(decant migration list | tail -n 2)"
