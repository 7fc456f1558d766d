#!/bin/bash
# base-copied-again.sh [control]: an overlay is copied ahead to b, which has the same base. While the seed is being refreshed, the operator copies
# that same base to b once more, as `scp` does: in place, and at a link's pace. No guest runs on b. The guest moves once that is long over.
# In the control the base is copied again between two passes.
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b
head -c 64M /dev/zero | tr '\0' '\273' >"$W/base"; cp "$W/base" "$W/a$IMAGES/base.raw"; cp "$W/base" "$W/b$IMAGES/base.raw"
on a qemu-img create -q -f qcow2 -F raw -b $IMAGES/base.raw $IMAGES/web.qcow2 || fail qemu-img
boot a web "$(drive 0 qcow2 $IMAGES/web.qcow2 "cache='none'")"
ask a web "w 0 30720 2048 17" "f 0" || fail "the guest"
fleet a b; await 60 listed web || fail "web is not listed"
prepare a --bandwidth 16mbit || fail "the preparation"
copy_again() { for mib in $(seq 0 63); do dd if="$W/base" bs=1M skip="$mib" count=1 status=none; sleep 0.1; done >"$W/b$IMAGES/base.raw"; }
is_half_way() { [ "$(stat -c %b "$W/b$IMAGES"/web.qcow2.decant-partial-*)" -gt $((30 << 11)) ]; }
[ -z "$CONTROL" ] || copy_again
{ ask a web l "g 1" && sleep 0.5 && ask a web "g 0" "f 0"; } || fail "the guest"
await 60 is_half_way || fail "no refresh"
[ "$CONTROL" ] || copy_again
cmp "$W/a$IMAGES/base.raw" "$W/b$IMAGES/base.raw" || fail "the bases differ"
prepare a --bandwidth 1gbit || fail "the second preparation"; sleep 8
before=$(ask a web c); [[ $before = "wrong 0 "* ]] || fail "the guest on a: $before"
migrate web b; runs b web || fail "the move"
after=$(ask b web c); echo "on a: $before"; echo "on b: $after"
[[ $after = "wrong 0 "* ]] || bug "the guest reads zeros in sectors that had its base's data"
fine "every sector is right"
