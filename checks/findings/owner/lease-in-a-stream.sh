#!/bin/bash
# QEMU's stream fails in the pause of a guest that has a lease, while its source's agent and guard are down. It must not run without that lease.
export TRUST=1
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
# shellcheck source=checks/findings/owner/lib/leases.sh
. "$(dirname "$0")/lib/leases.sh"
host a; host b; FILL=96 boot a web "$LEASE" "$BY_LIBVIRT"; fleet a b; await 60 listed web || fail "web is not listed"
# Nearly all its RAM is then sent in the pause.
throttle a 20mbit
await 60 decant vm migrate web --to b --max-downtime 600s --no-wait || fail "no move"
# shellcheck disable=SC2317,SC2329 # `await` calls it.
is_paused() { [[ $(state a web) = paused* ]]; }
await 60 is_paused || fail "no pause"
# The stream goes through the agent, and so ends with it.
guard=$(pgrep -P "${AGENT[a]}" decant-guard) || fail "no guard"
kill -STOP "${AGENT[a]}"; kill -9 "$guard"; end "${AGENT[a]}"
await 20 advances a web || fine "it waits for its lease"
define b other "$LEASE"; ! v b start other || bug "the guest runs without its lease"
fine "it runs only with its lease"
