#!/bin/bash
# A patch kills each guest that reaches its host, and the host stays up. That must fail the canary, at the cost of its first few guests.
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/fleet.sh"
CAPACITY=64 fleet a b c d
for host in a b c d; do for number in 1 2 3; do boot $host$number $host; done; done
must decant rollout start --canaries 1 --min-ready 1h --no-reboot --no-doctor --no-wait
handed_over() { decant rollout status --json | jq -er '.hosts[] | select(.stage == "patching") | .name'; }
count() { decant vm list --json | jq --arg host "$canary" --arg state "$1" 'map(select(.host == $host and .state == $state)) | length'; }
# shellcheck disable=SC2317,SC2329 # `within` calls it.
is_loaded_or_failed() { [ "$(stage_of "$canary")" = failed ] || [ "$(count running)" -gt 0 ]; }
must handed_over; canary=$(handed_over); must decant rollout "done" "$canary"
while within 60 is_loaded_or_failed || bug "the canary has lost $(count failed) guests, and has not failed"; [ "$(stage_of "$canary")" != failed ]; do
    for pid in $(ip netns pids "$canary"); do [ "$(cat "/proc/$pid/comm" 2>/dev/null)" != vmm ] || kill -9 "$pid"; done
    [ "$(count failed)" -le 3 ] || bug "the canary is sent new guests, and has lost $(count failed)"
done
[ "$(count failed)" -le 3 ] || bug "the canary has lost $(count failed) guests"
decant rollout status | grep 'rollout paused' || bug "the rollout goes on"
fine "the canary has failed"
