#!/bin/bash
# snapshot-before-the-resume.sh DIRECTORY [[late] by-stream]: a tenant's snapshot succeeds on the destination between Finish and the resume.
# The guest must go on there, on its overlay. With `late`, the destination has listed the disks, and is about to ask for their bitmaps.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/relay.sock'" host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
boot a web "$(disk "$1/web.qcow2")"
# The first such query is for the disks' sizes.
call=212; [ "$2" != late ] || { call=$'query-named-block-nodes: true\nquery-named-block-nodes'; v a checkpoint-create-as web monday >/dev/null || fail "the checkpoint"; }
fleet a b
printf '%s\n' "306: true" "$call: nsenter -t ${INIT[b]} -m -n -u virsh -q snapshot-create-as web top --disk-only && touch $W/taken" >"$W/steps"
migrate web b
[ -e "$W/taken" ] || fail "no snapshot"
advances b web || bug "the guest was given back, and its snapshot is lost"
v b snapshot-info web top >/dev/null || bug "b has no such snapshot"
v b domblklist web --inactive | grep -q web.top || bug "its definition lacks the overlay"
fine "it runs on its overlay"
