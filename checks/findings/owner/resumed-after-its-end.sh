#!/bin/bash
# A move of a domain with a local disk is in doubt, and its source then loses power. `vm resolve --resume` must give the guest back to that source,
# and must not say that it runs.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b
printf '%s\n' "306: true" "212: touch $W/struck; while [ -e $W/struck ]; do sleep 0.05; done" >"$W/steps"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
boot a web "$(disk /var/lib/libvirt/images/web.qcow2)"; fleet a b; await 60 listed web || fail "web is not listed"
await 30 decant vm migrate web --to b --postcopy never --no-wait || fail "no move"
await 60 test -e "$W/struck" || fail "no Finish"
end "${AGENT[b]}"; end "$(qemu_pid b web)"; rm "$W/struck"
await 30 eval "state b web | grep -q '^shut off'" || fail "b's QEMU stays"
start_agent b; await 60 listed web held || fail "the move is not in doubt"
power_off a; power_on a; ip neighbour flush all; on b ip neighbour flush all; start_agent a
await 60 listed web failed || fail "a is not back"
await 30 eval "decant vm resolve web --resume >$W/said 2>&1" || fail "$(cat "$W/said")"
grep 'start it there' "$W/said" || bug "it says: $(cat "$W/said")"
await 30 v a start web || bug "its source cannot start it"
! v b start web || bug "its destination starts it too"
fine "its source has started it"
