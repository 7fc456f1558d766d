#!/bin/bash
# neighbour-stops.sh: two guests on one base are copied ahead, and one of them stops. With its default `remember_owner`, libvirt then opens
# the base for writing. The other guest must move with no new comparison.
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b; remember_owners a b
for h in a b; do head -c 24M /dev/zero | tr '\0' b >"$W/$h$IMAGES/base"; done
for vm in web db; do
    on a qemu-img create -q -f qcow2 -F raw -b $IMAGES/base $IMAGES/$vm.qcow2 || fail qemu-img
    boot a $vm "$(drive 0 qcow2 $IMAGES/$vm.qcow2)"; ask a $vm "w 0 0 2048 7" "f 0"
done
fleet a b; for vm in web db; do await 60 listed $vm || fail "$vm is not listed"; done
prepare a || fail "the preparation"
v a destroy db || fail "virsh destroy"
migrate web b; runs b web || fail "the move"
! grep 'compared by.*another process' "$W/a-agent.log" || bug "a neighbour's stop has the disk compared anew"
fine "the seed stays fresh"
