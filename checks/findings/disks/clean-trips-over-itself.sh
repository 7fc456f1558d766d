#!/bin/bash
# clean-trips-over-itself.sh [control]: a guest with three local disks has left a. Nothing is being copied. `host clean a` must remove all three old
# files, as its dry run says. In the control three guests have one disk each.
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b
for i in 0 1 2; do
    head -c 100M /dev/urandom >"$W/a$IMAGES/disk$i"; disks+=$(drive $i raw $IMAGES/disk$i)
    [ -z "$CONTROL" ] || { boot a web$i "$(drive 0 raw $IMAGES/disk$i)"; guests+=" web$i"; }
done
[ "$CONTROL" ] || { boot a web "$disks"; guests=web; }
fleet a b; for guest in $guests; do migrate "$guest" b; runs b "$guest" || fail "the move"; done
await 60 eval "decant host clean a --dry-run | grep -q 'would remove 3 of 3'" || fail "the dry run"; sleep 3
decant host clean a | tee "$W/said"
! grep -q 'being copied' "$W/said" || bug "it keeps old disks, and says that they are being copied, though nothing is"
grep -q 'removed 3 of 3' "$W/said" || fail "it keeps one for another reason"
fine "all three are removed"
