#!/bin/bash
# `virsh suspend` on the destination in postcopy. Then `virsh resume` (the default), or with `agent` that host's agent restarts.
# control: the resume or the restart comes after the move.
CONTROL=; [[ " $* " != *" control "* ]] || CONTROL=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; FILL=64 boot a web; fleet a b; await 60 listed web || fail "web is not listed"; throttle a 20mbit; hold_postcopy web
decant vm migrate web --to b >"$W/outcome" 2>&1 & move=$!
to_held_postcopy web; await 20 eval 'v b domjobinfo web | grep -q Unbounded'
v b suspend web >/dev/null || fail "the suspend was refused"
act() { if [ "$1" = agent ]; then end "${AGENT[b]}"; start_agent b; else v b resume web >"$W/resume" 2>&1 && echo "it is already running" >"$W/resume" & fi; sleep 3; }
[ -n "$CONTROL" ] || act "$1"
throttle a 10gbit; release web Postcopy; wait $move || fail "the move failed"
[ -z "$CONTROL" ] || act "$1"
wait; sleep 5; cat "$W/resume" 2>/dev/null; echo "b: $(state b web)"
if [ "$1" = agent ]; then
    ! advances b web || bug "the new agent resumed a guest that its operator had suspended"
elif grep -q 'already running' "$W/resume" && ! advances b web; then
    bug "virsh resume was told that the domain is already running; decant then paused it, for good"
fi
fine "the guest is as its operator was told"
