#!/bin/bash
# stands-still-in-precopy.sh [control]: a host with four domains is drained over a healthy link of 100 Mbit/s. Each guest writes to its local disk
# faster than that. They may be slowed, and paused for their downtime, but must not stand still for 4 s. With `control` they write slowly.
# It depends on how the moves overlap, so one pass proves nothing.
export LIMIT=400
# shellcheck source=../libvirt/lib/load.sh
. "$(dirname "$0")/../libvirt/lib/load.sh"
writes=60; [ "$1" != control ] || writes=1
host a; host b
for name in web{1..4}; do
    image=/var/lib/libvirt/images/$name; on a qemu-img create -q -f qcow2 "$image" 1G
    MIB=64 load a "$name" "8 0 512 64 64 $writes" "$(slot16 "$image")"
done
fleet a b; await 60 listed web4 || fail "they are not listed"; sleep 2
throttle a 100mbit; watch_stalls
decant host drain a --wait-blocked --timeout 200s >"$W/drain.log" 2>&1; echo "the drain's exit code is $?"; decant migration list | cut -c20-
read -r gap name _ <"$W/stalls"
[ "${gap%.*}" -lt 4 ] || bug "$name stood still for $gap s, with no fault; its move says: $(decant migration show "$name" | head -n 1)"
fine "no guest stood still for more than $gap s"
