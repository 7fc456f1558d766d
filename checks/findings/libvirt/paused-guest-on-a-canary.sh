#!/bin/bash
# The fleet's smallest domain is suspended. A healthy canary must be proven all the same.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
MIB=64 boot a idle; v a suspend idle || fail suspend; boot a web
fleet a b; { await 60 listed web && await 60 listed idle paused; } || fail "they are not listed"
decant rollout start --canaries 1 --min-ready 2s --check-timeout 15s --no-reboot --no-doctor --no-wait || fail "no rollout"
is_in() { decant rollout status --json | jq -e --arg host "$1" --arg stage "$2" '.hosts[] | select(.name == $host) | .stage == $stage' >/dev/null; }
{ await 60 is_in b patching && decant rollout "done" b; } || fail "b is not the canary"
await 120 eval 'is_in b failed || is_in a patching' || bug "the trial does not end"
! is_in b failed || bug "a healthy canary has failed: $(decant rollout status | tail -n 1)"
fine "the canary is proven"
