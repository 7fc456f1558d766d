#!/bin/bash
# `virsh suspend` on the source succeeds in the move's own pause. The guest must still be paused once that move has ended.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = '$W/a.sock'" host a; host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
boot a web; fleet a b
echo "xen-save-devices-state: nsenter -t ${INIT[a]} -m virsh -q suspend web && touch $W/suspended" >"$W/steps"
migrate web b; await 60 test -e "$W/suspended" || fail "no suspend"
await 60 eval 'advances a web || advances b web' && bug "the guest that was suspended runs"
fine "it is paused"
