#!/bin/bash
# split-cluster.sh: under QEMU 7.2, a copy has zero clusters that keep their place. In precopy the guest writes 4 KiB of data and 4 KiB of zeros
# into each of 200 of them, one request at a time. The mirror must not have both in flight at once.
export SUITE=bookworm
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b
for h in a b; do on $h qemu-img create -q -f qcow2 "$IMAGES/web" 64M || fail qemu-img; done
on b qemu-io -c 'write -q 0 16M' -c 'write -q -z 0 16M' "$IMAGES/web" || fail qemu-io
boot a web "$(drive 0 qcow2 "$IMAGES/web" "cache='none' discard='unmap'")"
hold web Precopy; fleet a b
await 60 listed web || fail "web is not listed"
decant vm migrate web --to b --no-wait >/dev/null || fail "the move"
held web Precopy
# A mirror that is paused then finds both parts of each cluster dirty.
qmp a web '{"execute":"job-pause","arguments":{"id":"decant-mirror-0"}}' | grep -q return || fail "no mirror"
ask a web "p 0 0 200 17" "f 0" || fail "the guest"
qmp a web '{"execute":"job-resume","arguments":{"id":"decant-mirror-0"}}' >/dev/null; release web Precopy
await 100 runs b web || fail "it does not move"
ask b web "w 0 32768 16384 34" "f 0" || fail "the guest"
lost=$((200 - $(ask b web "s 0 0 12800" | grep -o '+4=17 ' | wc -l)))
[ $lost = 0 ] || bug "$lost of 200 flushed writes are lost"
v b destroy --graceful web >/dev/null
! on b qemu-img check "$IMAGES/web" 2>&1 | grep -E '^[0-9]+ errors' || bug "the image is corrupt"
fine "all 200 writes are there, and the image is sound"
