#!/bin/bash
# network-disk-gaps.sh serves|full: with `serves`, a host that serves the disk of another host's guest must not be called drained.
# With `full`, an NBD server with no room for a further client stops during QEMU's stream. The guest, whose disk is idle, must run on.
# shellcheck disable=SC1091
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"; . "$LIB/nbd.sh"
host a; host b; truncate -s 16M "$W/data"
if [ "$1" = serves ]; then
    on a qemu-nbd --fork -t --shared 0 -f raw -x data -b 10.9.0.2 "$W/data" >>"$W/nbd.log" 2>&1 || fail qemu-nbd
    fleet a b; boot b web "$(nbd_disk vda data 10.9.0.2)"
    ! timeout 120 decant host drain a >"$W/outcome" 2>&1 || bug "a host that serves a guest's disk is called drained"
    grep "serves NBD" "$W/outcome" || bug "the drain does not say why: $(cat "$W/outcome")"
    fine "it is not called drained"
fi
qemu-nbd --fork --pid-file "$W/nbd.pid" -t --shared 2 -f raw -x data -b 10.9.0.1 "$W/data" >>"$W/nbd.log" 2>&1 || fail qemu-nbd
boot a web "$(nbd_disk vda data)" "$BY_LIBVIRT"; fleet a b; await 60 listed web || fail "web is not listed"
v a qemu-monitor-command --hmp web 'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "write 0 4k"' >/dev/null
throttle a 4mbit; decant vm migrate web --to b --no-wait >/dev/null 2>&1; await 60 phase active || fail "no precopy"
kill -STOP "$(cat "$W/nbd.pid")"; throttle a 1gbit
for _ in $(seq 20); do
    before="$(ticks a web) $(ticks b web)"; sleep 4
    [ "$(ticks a web) $(ticks b web)" != "$before" ] || bug "the pause waits for a server that hangs"
done
fine "the guest runs"
