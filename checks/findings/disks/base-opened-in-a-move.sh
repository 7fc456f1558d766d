#!/bin/bash
# base-opened-in-a-move.sh touch|map a|b: just before an overlay's pause, someone opens that host's own base of 140 MiB for writing.
# `touch` only sets its time, as Nova does, and the guest must move. `map` writes through a mapping and puts the time back, and the guest must stay.
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
for each in a b; do host $each; head -c 140M /dev/zero | tr '\0' b >"$W/$each$IMAGES/base"; done
on a qemu-img create -q -f qcow2 -F raw -b "$IMAGES/base" "$IMAGES/web" || fail qemu-img
boot a web "$(drive 0 qcow2 "$IMAGES/web")"
fleet a b; await 60 listed web || fail "it is not listed"
hold web BeforePause; decant vm migrate web --to b >"$W/outcome" 2>&1 & move=$!
held web BeforePause
readings() { grep -c 'read a file to compare it' "$W/b-agent.log"; }
before=$(readings)
if [ "$1" = touch ]; then
    on "$2" touch "$IMAGES/base"
else
    on "$2" python3 -c "import mmap, os
file = os.open('$IMAGES/base', os.O_RDWR); then = os.stat(file)
mmap.mmap(file, 0)[100 << 20] = 1; os.utime(file, ns=(then.st_atime_ns, then.st_mtime_ns))"
fi || fail "$1"
# Only a source can put the pause off until it has read its base again.
[ "$*" != "touch b" ] || await 60 eval "[ \$(readings) -gt $before ]"
release web BeforePause; wait $move
if [ "$1" = touch ]; then
    runs b web || bug "a touch has failed the move: $(cat "$W/outcome")"
    fine "it has moved"
fi
! runs b web || bug "the guest has moved, though the two bases differ"
{ await 30 runs a web && grep -q "$IMAGES/base" "$W/outcome"; } || fail "the move: $(cat "$W/outcome")"
fine "the move failed, and the guest stays"
