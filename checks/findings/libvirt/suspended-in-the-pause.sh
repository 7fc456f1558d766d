#!/bin/bash
# `virsh suspend` on the source succeeds in the move's own pause. The guest must still be paused once that move has ended.
# before: it comes as the resume blocker is raised, just before that pause.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = '$W/a.sock'" host a; host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
boot a web; fleet a b
moment=xen-save-devices-state; [ "$1" != before ] || moment=decant-bar-3
echo "$moment: nsenter -t ${INIT[a]} -m virsh -q suspend web && touch $W/suspended" >"$W/steps"
migrate web b; await 60 test -e "$W/suspended" || fail "no suspend"
if [ "$1" = before ]; then
    await 60 listed web 'b *(paused|running)' || fail "it has not moved: $(cat "$W/outcome")"
    [ "$(state b web)" = "paused (user)" ] || bug "the guest that was suspended is $(state b web)"
    fine "it is paused"
fi
await 60 eval 'advances a web || advances b web' && bug "the guest that was suspended runs"
fine "it is paused"
