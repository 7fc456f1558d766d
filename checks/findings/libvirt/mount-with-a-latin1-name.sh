#!/bin/bash
# b gets a mount, far from any guest, whose name is not UTF-8. Its agent is restarted in a postcopy, which must complete.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; boot a web; name=$'caf\351'
hold_postcopy web; fleet a b; await 60 listed web || fail "web is not listed"
decant vm migrate web --to b --no-wait || fail "no move"
to_held_postcopy web
mkdir "$W/b/var/$name"; on b mount -n -t tmpfs stick "/var/$name" || fail "mount"
end "${AGENT[b]}"; start_agent b; release web Postcopy
{ await 90 phase completed && await 30 advances b web; } || bug "the move does not end: $(tail -n 1 "$W/b-agent.log")"
fine "the move completes"
