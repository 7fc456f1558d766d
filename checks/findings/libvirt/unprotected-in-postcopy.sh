#!/bin/bash
# The destination's agent dies in postcopy, and its job with it. Nothing then bars a device that would read pages that are not final.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; FILL=96 boot a web
fleet a b; await 60 listed web || fail "web is not listed"; throttle a 20mbit
# A precopy that fills the link would make it drop the handover, and the VM would stay.
decant vm migrate web --to b --bandwidth 5mbit --max-downtime 10s --postcopy-timeout 600s --no-wait >/dev/null 2>&1
to_postcopy web; throttle a 2mbit
job_is() { v b domjobinfo web | grep -q "Job type: *$1"; }
await 60 job_is Unbounded || fail "no job protects the domain"
end "${AGENT[b]}"
! await 60 job_is None || bug "no job protects the domain while its agent is down"
fine "the job outlives the agent"
