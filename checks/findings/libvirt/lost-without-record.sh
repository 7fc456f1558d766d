#!/bin/bash
# The VM is lost in postcopy. The source's daemons die before they end the old copy, and the record of the move is gone too.
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = \"$W/relay.sock\"" host a; host b
touch "$W/steps"; python3 "$LIB/relay.py" "$W/relay.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
FILL=96 boot a web; fleet a b; await 60 listed web || fail "web is not listed"; throttle a 20mbit; hold_postcopy web
echo "307: kill -9 ${AGENT[a]} ${LIBVIRTD[a]}" >"$W/steps"
decant vm migrate web --to b --no-wait >/dev/null 2>&1; to_held_postcopy web
kill -9 "$(qemu_pid b web)"; await 120 test ! -s "$W/steps" || fail "a did not end its copy"
end "${AGENT[a]}" 2>/dev/null; end "${LIBVIRTD[a]}" 2>/dev/null; rm "$W"/a/state/engine/* || fail "no record"
start_libvirtd a; start_agent a
is_shut_off() { [[ $(state a web) = "shut off"* ]]; }
await 60 is_shut_off || bug "the old copy is $(state a web)"
fine "the old copy was ended, and its definition kept"
