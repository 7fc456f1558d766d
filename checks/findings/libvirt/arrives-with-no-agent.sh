#!/bin/bash
# b's agent dies in the precopy of libvirt's own migration, and there is no controller to cancel that. The guest must run somewhere.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
FILL=32 boot a web "" "$BY_LIBVIRT"; throttle a 1mbit
fleet a b; await 60 listed web || fail "it is not listed"
decant vm migrate web --to b --postcopy never --no-wait >/dev/null 2>&1 && await 60 phase active && await 60 qemu_pid b web || fail "no move"
is_copying() { v a domjobinfo web | grep -q 'Data processed: *[1-9]'; }
await 60 is_copying || fail "nothing is copied"
end $CONTROLLER; end "${AGENT[b]}"; throttle a 1gbit
has_ended() { ! qemu_pid a web || v a domjobinfo web | grep -q 'Job type: *None'; }
await 120 has_ended || fail "the move does not end"
runs_somewhere() { runs a web || runs b web; }
await 10 runs_somewhere || { [[ $(state b web) = paused* ]] && bug "the guest stays paused on a host with no agent"; fail "it is $(state b web)"; }
fine "the guest runs"
