#!/bin/bash
# import-opens-a-host.sh [control] [pool]: a's drain waits for room. `store import --merge` brings host c, which the file has as cordoned (or, with `pool`, in another pool).
# No VM may go there. In the control the same drain begins after the import.
# shellcheck disable=SC1091,SC2119,SC2015,SC2016,SC2046,SC2086
. "$(dirname "$0")/lib/fleet.sh"
fleet a; boot web a; [ "$1" = control ] || decant host drain a >/dev/null 2>&1
stop c1; cp $W/store $W/copy; controller; must decant host uncordon a
new_host c; add c; boot db c
[[ $* = *pool* ]] && decant host label c pool=db >/dev/null || decant host cordon c >/dev/null
decant store export >$W/fleet.json; jq -c '.hosts[]' $W/fleet.json
stop c1; cp $W/copy $W/store; controller; must decant host list; sleep 1
show decant store import $W/fleet.json --merge || broken import
[ "$1" != control ] || show decant host drain a
sleep 4; show decant host list; show decant vm list
for _ in {1..60}; do where=$(runs_on web); [ -z "$where" ] || break; done
[ "$where" = a ] && fine "web stays off c"
bug "the import has let web move to c, which the file closes to it"
