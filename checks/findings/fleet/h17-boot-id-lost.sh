#!/bin/bash
# usage: [lost|damaged|kept]. An empty host's `state_dir` is lost during its patch step, and the agent restarts, as in an upgrade. The kernel has not rebooted.
. "$(dirname "$0")/lib/fleet.sh"; . $HERE/hook.sh
fleet a b; boot web a
must decant rollout start a --no-wait; must '[ $(hooks_alive a) = 1 ]'
stop a; case ${1:-lost} in lost) rm -r $W/a/state ;; damaged) : >$W/a/state/boot ;; esac; agent a
must "decant host list | grep '^a ' | grep -v unreachable"
touch $W/go; must "[ -e $W/reboot.a ]"; sleep 2
show decant rollout status
show decant vm migrate web --to a && bug "a was opened and sent a VM, though the reboot that its hook asked for is yet to come"
fine "a waits for its reboot"
