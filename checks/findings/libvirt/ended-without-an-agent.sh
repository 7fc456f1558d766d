#!/bin/bash
# ended-without-an-agent.sh managedsave|destroy|waiting [by-stream]: the source's agent dies in precopy, and a tenant gives that command before it is back.
# With `waiting`, the agent lives, and a save waits for the move's job until an operator cancels.
# The VM must leave the list, as any domain does that is shut off. It is not `failed`, and its move is not `lost`.
# shellcheck disable=SC2016 # `await` evaluates its command anew each time.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
FILL=96 boot a web "$(disk /srv/vms/web.qcow2)"; fleet a b; await 60 listed web || fail "web is not listed"
hold web Precopy; await 30 decant vm migrate web --to b --bandwidth 8mbit --no-wait || fail "no move"
if [ -z "$CARRIER_MARK" ]; then held web Precopy; else await 60 phase active || fail "no precopy"; fi
if [ "$1" = waiting ]; then
    v a managedsave web & save=$!
    ! await 2 test ! -e /proc/$save || fail "the save does not wait"
    { decant migration cancel web && wait $save; } || fail "no save"
else
    end "${AGENT[a]}"; await 60 v a "$1" web || fail "virsh $1"; start_agent a
fi
await 60 eval 'decant migration show web | head -n 1 | grep -q "during the move"' || bug "$(decant migration show web | head -n 1)"
await 60 eval '! decant vm list | grep -q ^web' || bug "it is listed: $(decant vm list)"
{ v a start web && await 60 listed web; } || bug "it does not start again"
fine "$(decant migration show web | head -n 1)"
