#!/bin/bash
# As m7-lost-store.sh, but the host that is added first has rebooted since its last controller died.
. "$(dirname "$0")/lib/fleet.sh"
fleet a b; boot web b; must decant host drain a
stop c1; reboot_host a; : >$W/store; controller
add a
show decant vm start web --memory 8MiB --vmm tiny; copies=$(runs_on web); echo "web runs on: $copies"
[ "$copies" = "a b" ] && bug "web runs twice"
grep -q 'host confirm' $W/out || broken "the boot was refused for another reason"
add b; must decant host confirm; must decant host uncordon a; boot other a
fine "web runs once"
