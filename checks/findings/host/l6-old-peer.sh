#!/bin/bash
# usage: l6-old-peer.sh C4D8218_BINARY a|b|c...  Those of the source, the destination and the controller have not been upgraded yet.
# One VM's disk is shared. Of the other's, b has a copy at the same path.
# If b is old, and so is a or the controller, nothing can tell the two apart. Then whichever party is new must refuse, until b is upgraded.
. "$(dirname "$0")/lib.sh"
OLD=$(realpath "$1"); mkdir "$W/vms/shared" "$W/view-b"; ticker_disk "$W/vms/shared/disk"; cp "$W/vms/shared/disk" "$W/view-b"
start_fleet
for it in "${@:2}"; do stop $it; if [ $it = c ]; then controller "$OLD"; else agent $it "$OLD"; fi; done
sleep 1; within 20 hosts_answer || setup_failed "the old release did not start"
boot good; boot bad a 32MiB "{\"path\":\"$W/vms/shared/disk\",\"cache\":\"writeback\"}"
if [ $# -gt 2 ] && [[ " ${*:2} " = *" b "* ]]; then
    ! decant vm migrate bad --to b --timeout 60s &>"$W/out" || bug "the guest has moved onto another file, with ${*:2} of the old release"
    grep 'upgrade decant' "$W/out" || setup_failed "it stayed for another reason: $(cat "$W/out")"
    within 20 ticks bad || bug "the guest does not run"
    stop b; agent b; sleep 1; within 20 hosts_answer || setup_failed "b was not upgraded"
fi
decant vm migrate good --to b --timeout 60s &>"$W/out" || bug "a VM whose disk is shared cannot move: $(tail -1 "$W/out")"
! decant vm migrate bad --to b --timeout 60s &>"$W/out" || bug "the guest has moved onto another file"
grep 'its disks cannot go there' "$W/out" || setup_failed "it stayed for another reason: $(cat "$W/out")"
within 20 ticks bad || bug "the guest does not run"
fixed "only the VM whose disk is shared has moved"
