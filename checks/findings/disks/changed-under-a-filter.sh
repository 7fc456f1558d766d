#!/bin/bash
# changed-under-a-filter.sh grown|pivoted [control]: a local disk has `copy_on_read`. It is grown by `virsh blockresize`, or under libvirt 9.0
# replaced by `virsh blockcopy --pivot`. Its guest must then move. The control has no `copy_on_read`.
[ "$1" != pivoted ] || export SUITE=bookworm
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b; filter="copy_on_read='on'"; [ -z "$CONTROL" ] || filter=
on a qemu-img create -q -f qcow2 "$IMAGES/web" 24M
boot a web "$(drive 0 qcow2 "$IMAGES/web" "$filter")"; ask a web "w 0 0 1024 7" "f 0"
if [ "$1" = grown ]; then v a blockresize web vda 26M
else v a blockcopy web vda "$IMAGES/copy" --transient-job --pivot --wait && v a dumpxml web >"$W/new.xml" && v a define "$W/new.xml"; fi >/dev/null || fail "the change"
fleet a b; migrate web b
runs b web || bug "the guest does not move: $(tail -n 2 "$W/outcome" | tr "\n" " " | cut -c-300)"
[ "$1" != grown ] || on b qemu-img info -U "$IMAGES/web" | grep -q 'virtual size: 26 MiB' || bug "the move has undone the resize"
fine "it has moved"
