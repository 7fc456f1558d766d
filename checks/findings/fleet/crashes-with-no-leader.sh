#!/bin/bash
# crashes-with-no-leader.sh [control]: the controller is stopped for a moment, as for the runbook's backup or an upgrade, while the canary is on trial. Just then two of the
# canary's three guests crash. The canary must fail. In the control the controller is back before they crash.
# shellcheck disable=SC1091,SC2119,SC2034,SC2015,SC2016,SC2046,SC2086
. "$(dirname "$0")/lib/fleet.sh"
HOOK=/bin/true; fleet a b c d
i=0; for h in a b c d; do for _ in 1 2 3 4; do boot v$((i++)) $h; done; done
decant rollout start --canaries 1 --min-ready 20s --no-reboot --no-doctor --no-wait >/dev/null || broken start
guests() { for p in $(ip netns pids $1); do [ "$(cat /proc/$p/comm 2>/dev/null)" = vmm ] && echo $p; done; }
must 'decant rollout status | grep -q "must stay up under"'
canary=$(decant rollout status --json | jq -r '.hosts[] | select(.stage == "patched") | .name')
must "[ \$(decant vm list | grep -c ' $canary *running') = 3 ]"; decant host cordon d >/dev/null; decant host uncordon d >/dev/null # Returns once the store has all before it.
kill ${PID[c1]}; within 10 "[ ! -e /proc/${PID[c1]} ]"
[ "$1" != control ] || { controller; must decant host list; sleep 1; }
kill -SEGV $(guests $canary | head -n 2); sleep 0.5
[ "$1" = control ] || controller
within 120 'decant rollout status | grep -Eq "^rollout (paused|finished)"' || broken "it does not end: $(decant rollout status)"
decant vm list | grep failed; show decant rollout status; LINES_SHOWN=12 show decant report --summary
decant rollout status | grep -q '^rollout paused' && fine "the canary has failed"
bug "two of the canary's three guests crashed, and it was proven; every host was patched, with $(decant rollout status --json | jq .failures) failures"
