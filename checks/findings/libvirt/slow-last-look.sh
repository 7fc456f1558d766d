#!/bin/bash
# slow-last-look.sh [control]: with postcopy forbidden, the storage of an image that the guest never reads hangs in the precopy.
# The pause must stay near its goal.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
# This guest writes 4.6 MB a second.
sed 's/if (!page(next, 0)) say("BAD\\n");/answers = tick, page(next, 1);/; s/2654435761u + 1;/2654435761u + 1 + answers;/' "$LIB/guest.c" >"$W/guest.c"
gcc -m32 -O1 -ffreestanding -fno-pic -fno-stack-protector -nostdlib -static -Wl,-N,-Ttext=0x100000,--build-id=none -o "$W/shared/guest" "$W/guest.c" 2>"$W/gcc.log" || fail "gcc"
TABLE="vouched_directories = ['/srv/vms/far']"; host a; host b; cc -O2 -w -pthread "$LIB/../../host/src/storage.c" -o "$W/storage" || fail "cc"
mkdir "$W/shared/far"
for h in a b; do truncate -s 1M "$W/$h.iso"; on $h "$W/storage" "$W/$h.iso" /srv/vms/far || fail "this needs FUSE"; done
FILL=64 boot a web "$(disk /srv/vms/one.qcow2)<disk type='file'><driver type='raw'/><source file='/srv/vms/far/disk'/><target dev='vdb' bus='virtio'/><readonly/></disk>"
fleet a b; await 60 listed web || fail "web is not listed"
throttle a 100mbit; await 15 decant vm migrate web --to b --postcopy never --max-downtime 100ms --no-wait || fail "no move"
await 60 phase active && await 60 eval 'state b web | grep -q "paused (migrating)"' && runs a web || fail "no precopy"
[ "$1" = control ] || touch "$W/a.iso.hang-all"
await 90 eval 'phase completed || phase failed'; rm -f "$W/a.iso.hang-all"
phase completed || fail "the move does not complete"
ms=$(($(decant migration list --json | sed -n 's/.*"downtime_us": *\([0-9]*\).*/\1/p') / 1000))
[ $ms -lt 1200 ] || bug "the pause is far over its goal of 100 ms: $ms ms"
fine "the pause took $ms ms"
