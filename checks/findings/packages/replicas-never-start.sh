#!/bin/bash
# The controller listens on its machine's own address. fleet.md's steps then make three of it. With `control` it has the default.
# shellcheck source=lib/containers.sh
. "$(dirname "$0")/lib/containers.sh"
machines ctl a b; enroll a b
[ "$1" = control ] || on ctl "sed -i 's/^listen.*/listen = \"${ADDRESS[ctl]}:7400\"/' /etc/decant/controller.toml; systemctl restart decant-controller"
{ await 30 on ctl "decant store export >fleet.json" && on ctl "sed -i '/^store =/d' /etc/decant/controller.toml"; } || fail export
LINES_SHOWN=4 show ctl "$ENROLL --controllers ctl,a,b" || { grep -q listen "$LAB/out" && fine "enroll names the setting"; fail enroll; }
on ctl 'decant store import fleet.json && decant host confirm' >/dev/null 2>&1 || fail import
show a 'journalctl -u decant-controller -o cat | grep -m1 "cannot listen"'
on ctl 'systemctl stop decant-controller'
await 30 on ctl 'decant host list' && fine "another controller has taken the lead"
bug "enroll exits with 0, and says that each machine runs a controller; two can never start, so none leads once the first is lost"
