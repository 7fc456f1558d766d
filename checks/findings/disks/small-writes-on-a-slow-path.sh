#!/bin/bash
# small-writes-on-a-slow-path.sh: a guest makes 500 scattered writes of 4 KiB a second, which is a third of its move's bandwidth.
# Its move must send about 4 KiB for each, and not 64.
# shellcheck source=../libvirt/lib/load.sh
. "$(dirname "$0")/../libvirt/lib/load.sh"
writes() { console web | awk '$1 == "tick" && $3 > most { most = $3 } END { print most + 0 }'; }
has_written() { [ "$(writes)" -ge 2000 ]; }
host a; host b
image=/var/lib/libvirt/images/web; on a qemu-img create -q -f qcow2 "$image" 1G
MIB=64 load a web "1 0 8192 128 4 50" "$(slot16 "$image")"
fleet a b; await 60 listed web || fail "web is not listed"
await 120 has_written || fail "the guest does not write"
decant vm migrate web --to b --bandwidth 50mbit --timeout 200s >"$W/outcome" 2>&1 || bug "it does not move: $(tail -n 1 "$W/outcome")"
sent=$(decant --json migration show web | python3 -c 'import json, sys; print(json.load(sys.stdin)["stats"]["sent_bytes"] >> 10)')
made=$(writes)
intact b web || bug "the guest reads wrong data"
# A write may go in a pass and again by the mirror. The guest's RAM has under 8 MiB.
[ "$sent" -le $((8192 + made * 8)) ] || bug "$sent KiB were sent for $made writes of 4 KiB"
fine "$sent KiB were sent for $made writes of 4 KiB"
