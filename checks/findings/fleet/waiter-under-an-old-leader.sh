#!/bin/bash
# usage: rollout|consolidate. This release's command waits, and a controller of the last release takes the lead. See `make released`.
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/fleet.sh"; . "$HERE/hook.sh"
export DECANT_CONTROLLER=10.9.0.101:7400,10.9.0.102:7400
start_etcd; controller; for it in a b c; do new_host $it; add $it; done
PATH=$(realpath target/released):$PATH controller c2
waiter() { (decant "$@" >"$W/waiter" 2>&1; echo $? >"$W/status") & }
ended() { within 90 test -s "$W/status" || broken "it still waits"; cat "$W/waiter"; status=$(cat "$W/status"); }
is_moving() { decant migration list | grep ' active '; }
if [ "$1" = consolidate ]; then
    MIB=32 boot web a; MIB=32 boot db b
    for it in a b; do on $it tc qdisc replace dev eth0 root tbf rate 20mbit burst 64k latency 20ms; done
    waiter host consolidate; must is_moving; stop c1; ended
    [ "$(runs_on web)" = "$(runs_on db)" ] || broken "no host was emptied"
    [ "$status" = 0 ] || bug "the host was emptied, and the command exits with $status"
else
    waiter rollout start a b --no-doctor --max-unavailable 1; must test -s "$W/hooks"
    read -r _ first <"$W/hooks"; other=$(tr ab ba <<<"$first")
    stop c1; must decant host remove "$other"
    touch "$W/go"; must test -e "$W/reboot.$first"; sleep 6; reboot_host "$first"; ended
    [ "$status" != 0 ] || bug "host $other was never patched, and the command exits with 0"
fi
fine "it exits with $status"
