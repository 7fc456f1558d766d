#!/bin/bash
# usage: OLD_BINARY [control]. A patch step upgrades an empty host's agent, and loses its `state_dir` (not in `control`). The kernel has not rebooted.
. "$(dirname "$0")/lib/fleet.sh"; . $HERE/hook.sh
[ -x "$1" ] || broken "name an earlier release's binary"
OLD=$1; agent() { daemon $1 ${OLD:-decant} agent --config $W/$1.toml; }
controller; new_host a; OLD=; new_host b; add a; add b; boot web b
must decant rollout start a --no-wait; must '[ $(hooks_alive a) = 1 ]'
stop a; [ -n "$2" ] || rm -r $W/a/state; agent a
must "decant host list | grep '^a ' | grep -v unreachable"
touch $W/go; must "[ -e $W/reboot.a ]"; sleep 2
show decant rollout status
show decant vm migrate web --to a && bug "a was opened and sent a VM, though the reboot that its hook asked for is yet to come"
fine "a waits for its reboot"
