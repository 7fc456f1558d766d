#!/bin/bash
# b's agent dies early in the precopy of libvirt's own migration, which has some 15 s to go, and stays down. The guest must run somewhere.
# With `engine` the domain moves by the engine, as a control.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
[ "$1" = engine ] || more="$BY_LIBVIRT"
FILL=32 boot a web "" "$more"; throttle a 20mbit
fleet a b; await 20 listed web || fail "it is not listed"
decant vm migrate web --to b --postcopy never --no-wait >/dev/null 2>&1 && await 30 phase active || fail "no move"
end "${AGENT[b]}"; died=$SECONDS
runs a web || fail "the precopy was over"
has_ended() { decant migration list | grep -Eq ' (failed|cancelled|completed) '; }
await 120 has_ended || fail "the move does not end"
echo "the move ended $((SECONDS - died)) s after the agent died"; sleep 15
decant migration list; echo "on a: $(state a web); on b: $(state b web)"
advances a web || advances b web || bug "the guest has run nowhere for 15 s, since the move went on to a host with no agent"
fine "the guest runs"
