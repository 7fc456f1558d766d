#!/bin/bash
# usage: [control]. During an empty host's patch step, its `state_dir` is put back to a copy from before its last reboot, and the agent restarts.
# The kernel has not rebooted again. In `control` the copy is of this boot.
. "$(dirname "$0")/lib/fleet.sh"; . $HERE/hook.sh
kernel_boots() { cat /proc/sys/kernel/random/uuid >$W/boot_id; }
kernel_boots; mount --bind $W/boot_id /proc/sys/kernel/random/boot_id || broken "cannot fake the kernel's boot ID"
fleet a b; boot web b; cp -a $W/a/state $W/backup
power_off a; kernel_boots; agent a; sleep 1; must decant vm migrate web --to a
[ -z "$1" ] || cp $W/a/state/boot $W/backup/
must decant rollout start a --no-wait; must '[ $(hooks_alive a) = 1 ]'
stop a; rm -r $W/a/state; cp -a $W/backup $W/a/state; agent a
must "decant host list | grep '^a ' | grep -v unreachable"
touch $W/go; must "[ -e $W/reboot.a ]"; sleep 2
show decant rollout status
show decant vm migrate web --to a && bug "a was opened and sent a VM, though the reboot that its hook asked for is yet to come"
fine "a waits for its reboot"
