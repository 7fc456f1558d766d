#!/bin/bash
# redefined.sh precopy|pause|confirm: `virsh define` on the source as precopy starts; or in the pause, when it is too late for the move
# to fail; or between the agent's last look at the definition and the call that removes it. Only that last one may be refused.
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = \"$W/relay.sock\"" host a; host b
device=$(disk /srv/vms/web.qcow2); boot a web "$device"; v a autostart web >/dev/null; xml web "$device" "<title>edited</title>" >"$W/edited.xml"
case $1 in precopy) call=query-cpus-fast at=a ;; pause) call=xen-save-devices-state at=b ;; confirm) call=307 at=b ;; esac
echo "$call: nsenter -t ${INIT[a]} -m -n -u virsh -q define $W/edited.xml || touch $W/refused" >"$W/steps"
python3 "$LIB/relay.py" "$W/relay.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
fleet a b; await 60 listed web || fail "web is not listed"
timeout 120 decant vm migrate web --to b 2>&1 | tail -n 1; await 60 test ! -s "$W/steps" || fail "no call of $call"
await 60 listed web "$at *running" || bug "it does not run on $at"
[ $at = a ] || timeout 120 decant host drain a || fail drain
if [ $1 = confirm ] && [ -e "$W/refused" ]; then
    v a define "$W/edited.xml" >/dev/null || bug "it cannot be defined after the move"
    fine "the define was refused"
fi
v a dumpxml --inactive web 2>/dev/null | grep -q edited || bug "the edited definition is gone"
[ $at = a ] || [ -z "$(ls "$W/a/etc/libvirt/qemu/autostart")" ] || bug "a would start it at boot"
fine "a keeps the edited definition"
