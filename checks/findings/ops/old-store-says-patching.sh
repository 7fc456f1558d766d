#!/bin/bash
# usage: [file|etcd|control]. The store is copied while a is `patching`, with no hook. a returns and is given VMs, and the copy is put back.
. "$(dirname "$0")/../fleet/lib/fleet.sh"
store=store; [ "$1" != etcd ] || { start_etcd; store=etcd; }
halt() { stop c1; [ $store = store ] || stop etcd; }
go_on() { [ $store = store ] || start_etcd; controller; must decant host list; }
fleet a b; boot web a
must decant rollout start --no-wait --max-unavailable 1 a; must '[ $(stage_of a) = patching ]'
halt; cp -a $W/$store $W/backup; go_on
reboot_host a; must decant rollout done a; must '[ $(stage_of a) = patched ]'
must decant vm migrate web --to a
halt; [ "$1" = control ] || { rm -r $W/$store; mv $W/backup $W/$store; }; go_on; sleep 6; must decant host list
show decant rollout status; show decant host list; echo "web runs on: $(runs_on web)"
[ "$(stage_of a)" = patching -a "$(runs_on web)" = a ] && bug "a is shown as \`patching\`, which says that it may be rebooted, and web runs on it"
fine "a is not offered for a reboot"
