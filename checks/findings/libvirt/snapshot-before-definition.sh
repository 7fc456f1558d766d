#!/bin/bash
# snapshot-before-definition.sh WHEN [by-stream]: a domain gets an external snapshot on its destination, before the move has ended.
# Its definition must name the overlay, or its next start would lose all that it has written since.
#   postcopy  the call waits for the move's job
#   resume    it gets in as the guest is resumed
#   restart   it gets in after a restart of libvirtd, while the agent is down
#   lost      as `resume`, and the guest is then lost in postcopy
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b
# 28 is Resume.
echo "28: touch $W/resuming; while [ -e $W/held ]; do sleep 0.05; done" >"$W/steps"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" &
MIB=320 FILL=300 boot a web "$(disk /srv/vms/web.qcow2)"; fleet a b
snapshot() { v b snapshot-create-as web top --disk-only --atomic; }
is_on_overlay() { v b domblklist web --inactive | grep -q web.top; }
is_defined() { v b list --all --persistent --name | grep -q web; }
[ -n "$CARRIER_MARK" ] || throttle a 40mbit
[[ $1 != resume && $1 != lost ]] || touch "$W/held"
await 60 listed web; decant vm migrate web --to b --no-wait || fail "no move"
case $1 in
postcopy)
    to_postcopy web; await 60 eval 'v b domjobinfo web | grep -q Unbounded' || fail "no job"
    snapshot & call=$!; sleep 1; throttle a 10gbit; wait $call ;;
restart)
    to_postcopy web; restart_libvirtd_unattended web
    snapshot & call=$!; sleep 1; start_agent b; throttle a 10gbit; wait $call ;;
*)
    [ -n "$CARRIER_MARK" ] || { await 60 phase active && await 20 decant migration postcopy web; }
    await 60 test -e "$W/resuming" && v b resume web && snapshot && rm "$W/held" ;;
esac || fail "no snapshot"
if [ "$1" = lost ]; then
    await 30 is_defined; kill -9 "$(qemu_pid b web)" || fail "kill"
fi
throttle a 10gbit
await 90 eval 'phase completed || phase failed' || fail "the move does not end"
await 60 is_defined; is_defined || bug "it is not defined"
is_on_overlay || bug "the guest has written to the overlay, and its definition names the base"
fine "its definition names the overlay"
