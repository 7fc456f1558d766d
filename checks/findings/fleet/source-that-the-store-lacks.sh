#!/bin/bash
# source-that-the-store-lacks.sh [control|restored]: the machine that runs the controller is also host a. It dies for good while a guest is in postcopy from a to b.
# The operator sets up a new controller, adds the hosts that are left, and says `host confirm`. The guest must be stopped and reported failed.
# `restored`: the new controller gets a backup from before a was added. `control`: it gets a backup that lists a.
# shellcheck disable=SC1091,SC2119,SC2015,SC2016,SC2046,SC2086
. "$(dirname "$0")/lib/fleet.sh"
fleet b c; stop c1; cp $W/store $W/without; controller; new_host a; add a; stop c1; cp $W/store $W/with; controller; must decant host list
MIB=64 boot web a
on a tc qdisc add dev eth0 root tbf rate 8mbit burst 32k latency 20ms || broken tc
must decant vm migrate web --to b --postcopy-timeout 5s --no-wait; must decant migration postcopy web; must '[ $(state_of web) = postcopy ]'
stop c1; cut_off a; power_off a
case $1 in control) cp $W/with $W/store ;; restored) cp $W/without $W/store ;; *) rm $W/store ;; esac
controller; add b; add c; must decant host confirm
within 90 'decant migration show web --json | grep -q "\"lost\""' && { show decant migration list; fine "the guest is stopped, and its move reported lost"; }
show decant vm list; LINES_SHOWN=30 show decant migration show web; show decant host remove a; show decant vm destroy web --if-failed; show decant host drain b --timeout 15s; show decant doctor
[ "$(state_of web)" = postcopy ] || broken "its state is $(state_of web)"
bug "90 s after its source died, with a timeout of 5 s and the hosts confirmed, the guest still waits for pages, and is not reported failed"
