#!/bin/bash
# Under QEMU 11.1, the destination's QEMU dies in the pause of a call that the proxy has passed on. The guest must run on.
# With `virsh`, stock libvirt gets the call.
export SUITE=trixie-backports
# shellcheck source=/dev/null
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
TABLE=$PROXY host a; TABLE=$PROXY host b
FILL=96 boot a web
throttle a 100mbit; v a migrate-setmaxdowntime web 60000
if [ "$1" = virsh ]; then
    v a migrate --live --p2p --listen-address 0.0.0.0 web qemu+tcp://b/system &
else
    by_proxy web --listen-address 0.0.0.0 &
fi
is_paused() { [[ $(state a web) = paused* ]]; }
await 120 is_paused || fail "no pause"
sleep 0.5; end "$(qemu_pid b web)"
await 20 advances a web || bug "the guest stays frozen: $(v a qemu-monitor-command web query-status)"
fine "the guest ran on"
