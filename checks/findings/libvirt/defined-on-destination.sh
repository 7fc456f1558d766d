#!/bin/bash
# Someone defines the domain on b while libvirt's own migration is in precopy, and the move is then cancelled. That definition must stay.
# With `frozen`, b's agent cannot look from before the define until the move has failed: its way to libvirtd is frozen.
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = \"$W/relay.sock\"" host b
touch "$W/steps"; python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" & RELAY=$!
FILL=100 boot a web "" "$BY_LIBVIRT"
fleet a b; await 60 listed web && decant vm migrate web --to b --no-wait --bandwidth 8mbit || fail "the order"
await 120 eval '[ "$(state b web)" = "paused (migrating)" ]' || fail "no precopy"
[ "$1" != frozen ] || { await 60 phase active && kill -STOP $RELAY; } || fail "b's agent has not seen it"
define b web "" "<description>by hand</description>"
if [ "$1" = frozen ]; then
    v a domjobabort web && await 60 eval '! v a domjobinfo web | grep -q Unbounded' || fail "the abort"
    kill -CONT $RELAY
else
    decant migration cancel web || fail "the cancel"
fi
await 60 eval '! state b web | grep -q paused && decant vm list >"$W/list" && ! grep -q "^web .* b " "$W/list"' && await 60 listed web 'a .*running' || fail "the move does not end"
v b dumpxml --inactive web | grep -q '<description>by hand<' || bug "b has removed a definition that the operator wrote"
fine "b keeps the operator's definition"
