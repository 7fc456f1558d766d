#!/bin/bash
# imported-pin-of-a-renamed-domain.sh [control]: a pinned domain is renamed, and keeps its pin. After a restore, `store import --merge` brings the pin back. A drain must not move the domain.
# In the control it keeps its name.
# shellcheck disable=SC1091,SC2015,SC2016,SC2046,SC2086
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; boot a web; fleet a b; await 60 listed web || fail "not listed"
start() { decant controller --config "$W/controller.toml" >>"$W/controller.log" 2>&1 & CONTROLLER=$!; disown; await 20 decant host list; }
end $CONTROLLER; cp "$W/store" "$W/copy"; start
decant vm pin web >/dev/null || fail pin; name=web
v a destroy web >/dev/null; await 30 eval '! listed web'; [ "$1" = control ] || { name=shop; v a domrename web shop >/dev/null; }
v a start $name >/dev/null; await 60 listed $name || fail "not listed"; sleep 3
decant host drain a --dry-run; [ $? = 3 ] || fail "the pin does not hold before the restore"
decant store export >"$W/fleet.json"
end $CONTROLLER; cp "$W/copy" "$W/store"; start; sleep 2
decant store import "$W/fleet.json" --merge && decant host confirm 2>/dev/null && decant host uncordon b || fail import
sleep 3; decant vm rules; timeout 60 decant host drain a 2>&1 | tail -n 2
runs a $name && fine "the pinned domain stays"
runs b $name || fail "it runs nowhere"
bug "the drain has moved a domain whose pin the import had brought back"
