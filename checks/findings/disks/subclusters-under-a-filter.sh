#!/bin/bash
# Under QEMU 7.2, a disk with subclusters has `copy_on_read`. A mirror's reads can abort that QEMU, so the move and its dry run must be refused.
export SUITE=bookworm
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b
on a qemu-img create -q -f qcow2 -o extended_l2=on "$IMAGES/web" 32M
boot a web "$(drive 0 qcow2 "$IMAGES/web" "copy_on_read='on'")"
fleet a b; await 60 listed web || fail "it is not listed"
for flag in --dry-run ''; do
    ! decant vm migrate web --to b $flag >"$W/outcome" 2>&1 || bug "the move is not refused"
    grep "subclusters and .copy_on_read" "$W/outcome" || bug "the refusal does not say why: $(cat "$W/outcome")"
done
runs a web || bug "the guest does not run on"
fine "it is refused, and runs on"
