#!/bin/bash
# fleet.md's steps from one controller to three, where the three are other machines, as enroll's usage allows.
# With `control` the old controller is stopped by hand first.
# shellcheck source=lib/containers.sh
. "$(dirname "$0")/lib/containers.sh"
machines ctl a b c; guest a web
enroll a b
on ctl "decant store export >fleet.json && sed -i '/^store =/d' /etc/decant/controller.toml" || fail export
[ "$1" != control ] || on ctl 'systemctl disable --now decant-controller' 2>/dev/null
LINES_SHOWN=2 show ctl "$ENROLL --controllers a,b,c" || { grep -qi 'stop\|still run' "$LAB/out" && fine "enroll refuses"; fail enroll; }
show ctl 'decant store import fleet.json && decant host confirm'
sleep 20
show ctl 'systemctl is-active decant-controller; journalctl -u decant-controller -o cat | grep leading'
show ctl 'decant host list'; cp "$LAB/out" "$LAB/list"
on ctl 'systemctl is-active -q decant-controller' || fine "the old controller is stopped"
grep -Eq 'unreachable|lost or put back' "$LAB/list" && bug "the old controller leads on beside the new ones; after the manual's steps the hosts are unreachable, or demand another confirm"
# shellcheck disable=SC2016 # It is expanded on that machine.
on ctl '[ $(journalctl -u decant-controller -o cat | grep -c leading) -gt 1 ]' && bug "the old controller runs on, and has taken the lead again from its own store"
fine "the old controller does no harm"
