#!/bin/bash
# A test of the rig: b's agent restarts, and the controller's dials fail until the next order has had to wait. That order must be taken.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; boot a web; fleet a b; await 60 listed web || fail "web is not listed"
ip route add unreachable "${ADDRESS[b]}"; end "${AGENT[b]}"; start_agent b
await 60 eval 'decant host list | grep -q "^b .*unreachable"' || fail "b is not missed"
decant vm migrate web --to b & order=$!
await 60 eval "pgrep -P $order -x sleep || ! kill -0 $order" || fail "the order neither waits nor ends"
ip route del unreachable "${ADDRESS[b]}"
{ wait "$order" && runs b web; } || bug "an order overtakes the controller's dial"
fine "the order waited for the controller to hear b"
