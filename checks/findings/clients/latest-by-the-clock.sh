#!/bin/bash
# a's clock is half an hour ahead (with `control`, right). web has moved from a to b, and is moving on when the controller restarts.
# `migration watch web` and `migration cancel web` must mean the move that is under way.
export TRUST=1
HERE=$(dirname "$0"); . "$HERE/../libvirt/lib/hosts.sh"
gcc -O2 -shared -fPIC -o "$W/skew.so" "$HERE/../../outsider/skew.c" || fail gcc
python3 -c "import struct, sys; sys.stdout.buffer.write(struct.pack('q', 0 if '$1' else 1800))" >"$W/skew"
start_agent() { daemon "$1" agent $([ "$1" != a ] || echo LD_PRELOAD="$W/skew.so" SKEW="$W/skew") decant agent --config "$W/$1/agent.toml"; }
host a; host b; host c; FILL=96 boot a web; fleet a b c; migrate web b; await 60 listed web 'b *running' || fail "it did not move"
throttle b 10mbit; decant vm migrate web --to c --no-wait && await 30 phase active || fail "no second move"
end $CONTROLLER; decant controller --config "$W/controller.toml" >>"$W/controller.log" 2>&1 &
await 30 phase active || fail "no controller"; decant migration list
decant migration watch web --timeout 2s; watched=$?; decant migration cancel web; cancelled=$?
[ $watched = 124 -a $cancelled = 0 ] || bug "while web is moving, watch exits with $watched, and cancel with $cancelled"
fine "both meant the move under way"
