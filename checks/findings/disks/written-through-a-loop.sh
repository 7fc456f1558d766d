#!/bin/bash
# written-through-a-loop.sh: after a copy ahead, an operator writes to a running guest's raw disk through a loop device, which stays attached.
# The move must fail, or take the write along. Once the device is gone, the guest must move.
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b
head -c 32M /dev/zero | tr '\0' '\21' >"$W/a$IMAGES/web.raw"; head -c 4M /dev/zero | tr '\0' '\273' >"$W/new"
boot a web "$(drive 0 raw $IMAGES/web.raw "cache='none'")"
fleet a b; await 60 listed web || fail "web is not listed"
prepare a || fail "the preparation"
loop=$(losetup -f --show "$W/a$IMAGES/web.raw") || fail losetup
exec 8<"$loop"; losetup -d "$loop" # It goes when that descriptor is closed.
dd if="$W/new" of="$loop" bs=1M seek=8 conv=fsync status=none || fail dd
before=$(ask a web "s 0 0 16384"); [[ $before = *=187* ]] || fail "the guest does not see the write"
migrate web b
if ! runs b web; then exec 8<&-; migrate web b; runs b web || fail "the move without the loop device"; fi
after=$(ask b web "s 0 0 16384"); echo "on a: $before"; echo "on b: $after"
[ "$before" = "$after" ] || bug "the guest reads the data from before the write again"
fine "the guest reads the same"
