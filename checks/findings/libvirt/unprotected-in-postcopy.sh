#!/bin/bash
# unprotected-in-postcopy.sh: the destination's agent dies in postcopy. Its job must go on barring a device that would read pages
# that are not final, also as the next agent starts, and must end with the move. plugged-in-postcopy.sh has the moments at which no job can be open.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; FILL=96 boot a web
fleet a b; await 60 listed web || fail "web is not listed"; throttle a 20mbit; hold_postcopy web
decant vm migrate web --to b --postcopy-timeout 600s --no-wait >/dev/null 2>&1
to_held_postcopy web; throttle a 2mbit
job_is() { v b domjobinfo web | grep -q "Job type: *$1"; }
await 60 job_is Unbounded || fail "no job protects the domain"
# The agent hands its job over just after it has opened it.
is_handed_over() { nsenter -t "${INIT[b]}" -n ss -xpH | awk '$5 ~ /^@decant-job/' | grep -q '"libvirtd"'; }
await 30 is_handed_over
end "${AGENT[b]}"
! await 4 job_is None || bug "no job protects the domain while its agent is down"
v b desc web --live changed 2>/dev/null &
start_agent b; await 60 eval 'decant vm list | grep -q "^web .* b .*postcopy"' || fail "the move does not go on"; sleep 2
! v b desc web --live | grep -q changed || bug "a change got in as the agent came back"
throttle a 10gbit; release web Postcopy; await 120 listed web 'b *running' || bug "the move does not end"
job_is None && v b suspend web >/dev/null || bug "the job outlives the move"
fine "the job outlives the agent"
