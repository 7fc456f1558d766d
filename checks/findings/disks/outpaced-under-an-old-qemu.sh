#!/bin/bash
# outpaced-under-an-old-qemu.sh: a guest writes to its local disk at one and a half times its move's bandwidth. QEMU 7.2 cannot make its writes wait,
# so it must be throttled, and move.
export SUITE=bookworm MACHINE=q35
# shellcheck source=../libvirt/lib/load.sh
. "$(dirname "$0")/../libvirt/lib/load.sh"
host a; host b
image=/var/lib/libvirt/images/web; on a qemu-img create -q -f qcow2 "$image" 1G
MIB=64 load a web "1 0 64 64 64 12" "$(slot16 "$image")"
fleet a b; await 60 listed web || fail "web is not listed"
decant vm migrate web --to b --bandwidth 40mbit --timeout 200s >"$W/outcome" 2>&1 || bug "it does not move: $(tail -n 1 "$W/outcome")"
intact b web || bug "the guest reads wrong data"
fine "it has moved, with a $(decant --json migration show web | grep -o 'peak_throttle_percent[^,]*')"
