#!/bin/bash
# a's clock is half an hour ahead. web has moved from a to b, its move on to c was cancelled, and the controller has restarted.
# Then web is powered off (not with `control`). `migration watch web` must still mean the cancelled move.
export TRUST=1
HERE=$(dirname "$0"); . "$HERE/../libvirt/lib/hosts.sh"
gcc -O2 -shared -fPIC -o "$W/skew.so" "$HERE/../../outsider/skew.c" || fail gcc
python3 -c "import struct, sys; sys.stdout.buffer.write(struct.pack('q', 1800))" >"$W/skew"
start_agent() { daemon "$1" agent $([ "$1" != a ] || echo LD_PRELOAD="$W/skew.so" SKEW="$W/skew") decant agent --config "$W/$1/agent.toml"; }
host a; host b; host c; FILL=96 boot a web; fleet a b c; migrate web b; await 60 listed web 'b *running' || fail "it did not move"
throttle b 10mbit; await 60 decant vm migrate web --to c --no-wait && await 30 phase active && await 20 decant migration cancel web && await 30 phase cancelled || fail "no second move"
end $CONTROLLER; decant controller --config "$W/controller.toml" >>"$W/controller.log" 2>&1 &
await 30 phase cancelled && await 30 phase completed || fail "no controller"
[ -n "$1" ] || { await 20 decant vm destroy web && await 60 eval '! listed web .' || fail "it is still listed"; }
decant migration list; ${CLI:-decant} migration watch web && bug "watch exits with 0, for the move before the latest"
fine "it meant the latest"
