#!/bin/bash
# The source loses power just after the commit, and the guest's NBD server stands still for longer than b waits to read from it.
# b has every page, and then a sound disk, so the guest must run there.
# shellcheck source=/dev/null
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"; . "$LIB/nbd.sh"
host a; TABLE="socket = '$W/b.sock'" host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" &
exports 10.9.0.1 d; FILL="D 4" MIB=32 boot a web "$(nbd_disk vda d)"; fleet a b; await 60 listed web || fail "not listed"
# b reads the disk through an NBD server of its QEMU's, which it stops once it has given up.
printf '%s\n' "306: ip link set to-a nomaster; kill -STOP $SERVER" "nbd-server-stop: kill -CONT $SERVER" >"$W/steps"
decant vm migrate web --to b --no-wait --postcopy never --postcopy-timeout 5s || fail "the order"
await 60 eval "! grep ^306: $W/steps" || fail "no commit"
power_off a
await 120 grep -q 'offering the VM back.*QEMU cannot read' "$W/b-agent.log" || fail "b has not refused the guest"
await 120 advances b web || bug "its disk is back, and the guest is $(state b web)"
fine "the guest runs on b"
