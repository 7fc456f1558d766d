#!/bin/bash
# usage: overlay-on-destination.sh [both|vouched].  b has the shared storage as the lower layer of an overlay, so its writes would go to a file of its own. The guest must stay.
# both: the two agents use that one overlay, so the guest must move. vouched: that directory is in `vouched_directories`.
. "$(dirname "$0")/lib.sh"
mkdir "$W"/{vms/shared,view-b,upper,work}
mount -t overlay overlay -o "lowerdir=$W/vms/shared,upperdir=$W/upper,workdir=$W/work" "$W/view-b" || setup_failed "this needs overlayfs"
if [ "$1" = both ]; then ln -s view-b "$W/view-a"; ticker_disk "$W/view-b/disk"; else ticker_disk "$W/vms/shared/disk"; fi
[ "$1" != vouched ] || TABLES="vouched_directories = [\"$W/vms/shared\"]"
start_fleet; boot web a 32MiB "{\"path\":\"$W/vms/shared/disk\",\"cache\":\"writeback\"}"
decant vm migrate web --to b --max-downtime 60s >"$W/out" 2>&1; moved=$?; tail -n 2 "$W/out"
if [ "$1" = both ]; then [ $moved = 0 ] && fixed "it moved" || bug "the guest does not move within one overlay"; fi
[ ! -e "$W/upper/disk" ] || bug "b has opened a copy of the disk that no other host sees"
grep -q 'is on an overlay' "$W/out" || setup_failed "it was refused for another reason"
within 30 ticks web || bug "the guest has stopped"
fixed "it was refused"
