#!/bin/bash
# A device that is plugged into the arrived domain in postcopy may read pages that are not final. So a job must bar that, also after a
# restart of libvirtd, and must end with the move. libvirt would wait 30 s to refuse, so this asks for the job.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; FILL=96 boot a web
fleet a b; await 60 listed web || fail "web is not listed"; throttle a 20mbit; hold_postcopy web
decant vm migrate web --to b --postcopy-timeout 600s --no-wait >/dev/null 2>&1
to_held_postcopy web; throttle a 2mbit
has_job() { v b domjobinfo web | grep -q 'Job type: *Unbounded'; }
await 40 has_job || bug "no job protects the domain"
end "${LIBVIRTD[b]}"; start_libvirtd b; await 120 has_job || bug "no job protects it after libvirtd's restart"
no_job() { v b domjobinfo web | grep -q 'Job type: *None'; }
end "${AGENT[b]}"; start_agent b; throttle a 10gbit; release web Postcopy
await 120 listed web 'b *running' || bug "the move does not end"
no_job && runs b web || bug "the job outlives the move"
fine "a job protected it"
