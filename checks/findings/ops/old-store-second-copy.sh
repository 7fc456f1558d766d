#!/bin/bash
# usage: [control]. As old-store-says-patching.sh, with a hook. Then a's agent is down as the controller restarts.
. "$(dirname "$0")/../fleet/lib/fleet.sh"; . $HERE/hook.sh
fleet a b; boot web a
must decant rollout start --no-wait a; must '[ $(hooks_alive a) = 1 ]'
stop c1; cp $W/store $W/backup; controller; touch $W/go; must "[ -e $W/reboot.a ]"
reboot_host a; must '[ $(stage_of a) = patched ]'; must decant vm migrate web --to a
stop c1; [ "$1" = control ] || mv $W/backup $W/store; controller; sleep 3; must decant host confirm; must decant host uncordon b
stop a; stop c1; controller; must decant host list; show decant vm list
show decant vm destroy web --if-failed; show decant vm start web --memory 8MiB --vmm tiny
[ "$(runs_on web)" = a ] || bug "web runs on: $(runs_on web)"
fine "one copy"
