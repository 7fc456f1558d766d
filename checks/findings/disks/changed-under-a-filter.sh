#!/bin/bash
# changed-under-a-filter.sh grown|shrunk qcow2|raw [ahead] [by-stream]: a local disk has `copy_on_read`, and is resized by `virsh blockresize`.
# It must move, after a copy ahead if that is asked for, and arrive with its data and its new size.
export TRUST=1
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b; mib=26; [ "$1" = grown ] || mib=20
on a qemu-img create -q -f "$2" "$IMAGES/web" 24M
boot a web "$(drive 0 "$2" "$IMAGES/web" "copy_on_read='on'")"; ask a web "w 0 0 1024 7" "f 0"
v a blockresize web vda ${mib}M >/dev/null || fail "the resize"
fleet a b; await 60 listed web || fail "it is not listed"
[ "$3" != ahead ] || prepare a || bug "its copy ahead fails"
ask a web "w 0 1024 1024 8"
migrate web b
runs b web || bug "the guest does not move: $(tail -n 2 "$W/outcome" | tr "\n" " " | cut -c-300)"
[ "$3" != ahead ] || grep -q 'a copy starts from a seed' "$W"/b*.log || bug "the move has not used the seed"
on b qemu-img info -U "$IMAGES/web" | grep -q "virtual size: $mib MiB" || bug "the move has undone the resize"
found=$(ask b web "s 0 0 $((mib << 10))" | xargs)
[ "$found" = "0+1024=7 1024+1024=8 2048+$((mib - 2 << 10))=0" ] || bug "the guest reads $found"
fine "it has moved"
