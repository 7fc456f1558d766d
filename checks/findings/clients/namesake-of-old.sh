#!/bin/bash
# usage: [control]. One web has moved and was destroyed. Its hosts were rebooted, and the controller restarted (not in `control`).
# An older domain of that name then has a move that is cancelled. `migration watch web` must mean that one.
export TRUST=1
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
host a; host b; host c; UUID=$(printf %032d 1) FILL=64 boot c web; fleet a b c; await 60 listed web 'c *running' || fail "not listed"
UUID=$(printf %032d 2) boot a web; await 60 listed web 'a *running' && decant vm migrate web@a --to b && await 20 decant vm destroy web@b || fail "no first move"
await 20 v b undefine web
for h in a b; do power_off $h; power_on $h; start_agent $h; done
[ -n "$1" ] || { end $CONTROLLER; decant controller --config "$W/controller.toml" >>"$W/controller.log" 2>&1 & }
throttle c 10mbit; await 60 decant vm migrate web --to a --no-wait && await 30 phase active && await 20 decant migration cancel web && await 30 phase cancelled || fail "no second move"
decant migration list; ${CLI:-decant} migration watch web && bug "watch exits with 0 for the move of a VM that is gone"
fine "it meant the latest"
