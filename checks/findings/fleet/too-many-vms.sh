#!/bin/bash
# too-many-vms.sh [control]: a has 30 tiny VMs, and b has 1,000 and memory for all. A host may report 1,024, so a's drain must stop there.
# With `control` a has 20.
# shellcheck disable=SC2016 # `within` evaluates its command anew each time.
export LIMIT=500
# shellcheck source=lib/fleet.sh
. "$(dirname "$0")/lib/fleet.sh"
more=30; [ "$1" != control ] || more=20
# A thousand guests that wake 50 times a second would take several cores.
sed 's/usleep(20000)/usleep(3000000)/' "$HERE/vmm.c" | gcc -O1 -w -pthread -x c - -o "$W/vmm" || broken gcc
CAPACITY=8192 TMPFS=16384 MIB=2; fleet a b
for lane in 0 1 2 3; do for i in $(seq $lane 4 999); do boot "b$i" b; done & lanes+=($!); done; wait "${lanes[@]}"
for i in $(seq $more); do boot "a$i" a; done
within 60 '[ "$(decant vm list | grep -c running)" = $((1000 + more)) ]' || broken "not all run"
LINES_SHOWN=1 show decant host drain a --dry-run
PATIENCE=100 LINES_SHOWN=3 show decant host drain a --timeout 60s; sleep 5; show decant host list
decant host list | grep -q '^b .*unreachable' || fine "b answers"
bug "the drain has put more VMs on b than it may report, and b is unreachable"
