#!/bin/bash
# Two guests have overlays on one big base, and libvirt has its default `remember_owner`. One stops in the other's move,
# at which libvirt opens the base for writing. That move must complete.
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
for each in a b; do
    host $each; sed -i /remember_owner/d "$W/$each/etc/libvirt/qemu.conf"; end "${LIBVIRTD[$each]}"; start_libvirtd $each
    head -c 140M /dev/zero | tr '\0' b >"$W/$each$IMAGES/base"
done
for name in web other; do
    on a qemu-img create -q -f qcow2 -F raw -b "$IMAGES/base" "$IMAGES/$name"; boot a $name "$(drive 0 qcow2 "$IMAGES/$name")"
done
fleet a b; await 60 listed web || fail "it is not listed"
hold web Precopy; await 30 decant vm migrate web --to b --no-wait || fail "no move"; held web Precopy
v a destroy other || fail "the other guest does not stop"
release web Precopy
await 120 eval "decant migration list | grep -Eq 'completed|failed'" || fail "the move does not end"
runs b web || bug "a neighbour's stop has failed the move: $(decant migration list)"
fine "it has moved"
