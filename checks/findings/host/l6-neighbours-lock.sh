#!/bin/bash
# usage: l6-neighbours-lock.sh C4D8218_BINARY writer|reader.  Host a has not been upgraded. b has a file of its own at the path of the VM's disk,
# and one of its VMs uses that until the move has begun. That VM's locks must not pass for the source's.
. "$(dirname "$0")/lib.sh"
if [ "$2" = writer ]; then
    mkdir "$W/vms/shared" "$W/view-b"; ticker_disk "$W/vms/shared/disk"; ticker_disk "$W/view-b/disk"
else
    ticker_disk "$W/original"; ticker_disk "$W/copy"; storage "$W/original"; ln -sf "$W/copy" "$W/b.disk"; more=',"read_only":true'
fi
start_fleet; stop a; agent a "$(realpath "$1")"; sleep 1; within 20 hosts_answer || setup_failed "the old agent did not start"
disk="{\"path\":\"$W/vms/shared/disk\",\"cache\":\"writeback\"$more}"
boot web a 32MiB "$disk"; boot neighbour b 32MiB "$disk"; fill web 16
if decant vm migrate web --to b --no-wait --bandwidth 8mbit &>"$W/out"; then
    decant vm destroy neighbour; within 120 phase_is web 'completed|failed'
    ! phase_is web completed || bug "the guest has moved onto its neighbour's disk"
    setup_failed "it stayed for another reason: $(decant migration show web)"
fi
grep 'its disks cannot go there' "$W/out" || setup_failed "it stayed for another reason: $(cat "$W/out")"
fixed "it was refused"
