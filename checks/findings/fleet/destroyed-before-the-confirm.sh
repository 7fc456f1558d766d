#!/bin/bash
# destroyed-before-the-confirm.sh [control]: the store is lost while a guest is in postcopy from a to b. Only a has been added again, and `host confirm` is still due. `vm destroy` must not succeed
# while b has the guest. In the control b is added too.
# shellcheck disable=SC1091,SC2119,SC2015,SC2016,SC2046,SC2086
. "$(dirname "$0")/lib/fleet.sh"
fleet a b; MIB=64 boot web a
on a tc qdisc add dev eth0 root tbf rate 8mbit burst 32k latency 20ms || broken tc
must decant vm migrate web --to b --no-wait; must decant migration postcopy web; must '[ "$(state_of web)" = postcopy ]'
stop c1; rm $W/store; controller; add a; [ "$1" != control ] || add b; sleep 1
show decant vm destroy web || fine "it is refused"
sleep 5; left=$(for p in $(ip netns pids b); do [ "$(cat /proc/$p/comm 2>/dev/null)" = vmm ] && echo $p; done)
[ -n "$left" ] || fine "no host has a copy"
add b; show decant vm list
bug "vm destroy exits with 0, and b still has the guest (it runs on: $(runs_on web))"
