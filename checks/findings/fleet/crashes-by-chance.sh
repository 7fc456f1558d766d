#!/bin/bash
# crashes-by-chance.sh [control]: 48 hosts with a VM each, and the default limits. Once 22 are patched, the new kernel crashes one patched host
# with guests every 15 s. The rollout must give that kernel no more hosts after the first crash. With `control` it has --max-failures 0.
# shellcheck disable=SC2016 # `within` evaluates its command anew each time.
# shellcheck source=lib/stepping.sh
. "$(dirname "$0")/lib/stepping.sh"
hosts=(h{01..48}) n=10
# shellcheck disable=SC2004,SC2034 # IP is the rig's associative array.
for name in "${hosts[@]}"; do IP[$name]=10.9.0.$((++n)); decant certs issue --dir "$W/certs" --host "$name" >/dev/null; done
CAPACITY=32 TMPFS=128 stepping_fleet "${hosts[@]}"
for name in "${hosts[@]}"; do boot "vm$name" "$name"; done
patched() { decant rollout status --json | jq -r '.hosts[] | select(.stage == "patched") | .name'; }
boots() { grep -c "BOOT $NEW step" "$W/steps.log"; }
is_over() { ! decant rollout status | head -n 1 | grep -q 'rollout running'; }
decant rollout start --kernel "$NEW" --reboot kexec --min-ready 5s --no-doctor --max-unavailable 2 ${1:+--max-failures 0} --no-wait >/dev/null || broken "the rollout"
within 150 '(($(patched | wc -l) >= 22))' || broken "22 hosts are not patched"
first=$(boots) crashes=0
until is_over; do
    victim=$(decant vm list --json | jq -r '.[] | select(.state == "running") | .host' | grep -Fx "$(patched)" | head -n 1)
    touch "$W/$victim/crash"; echo "crash $((++crashes)): $victim, with $(boots) hosts booted into the new kernel"
    within 15 is_over
done
sleep 5; show decant rollout status; more=$(($(boots) - first))
((more <= 4)) && fine "after $crashes crash, only the $more hosts that were out got that kernel"
bug "after a patched host had crashed under guests, the rollout gave that kernel to $more more hosts; $crashes crashed before it stopped"
