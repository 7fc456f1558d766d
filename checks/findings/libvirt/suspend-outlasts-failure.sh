#!/bin/bash
# suspend-outlasts-failure.sh CASE: `virsh suspend` succeeds round a move that fails. The guest must stay paused.
#   start   it comes as the source has just opened its job
#   thaw    QEMU's stream: it comes once the guard has ended the move of a frozen agent, which then goes on
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = '$W/a.sock'" host a; host b; touch "$W/steps"
if [ "$1" = start ]; then
    python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
    boot a web "$(disk /srv/vms/web.qcow2)"; fleet a b; await 60 listed web || fail "web is not listed"
    # Begin opens the job, under which the move finds its image replaced, and fails. 14 reads the XML.
    virsh="nsenter -t ${INIT[a]} -m virsh -q"
    printf '%s\n' "302: cp $W/shared/web.qcow2 $W/shared/new; mv $W/shared/new $W/shared/web.qcow2" "14: $virsh suspend web" >"$W/steps"
    migrate web b; await 60 test ! -s "$W/steps" || fail "no suspend"
else
    sed -i /^socket/d "$W/a/agent.toml"
    FILL=96 boot a web "" "$BY_LIBVIRT"; fleet a b; throttle a 10mbit; await 60 listed web || fail "web is not listed"
    decant vm migrate web --to b --no-wait; await 60 eval 'v a domjobinfo web | grep -q "Memory processed"' || fail "no precopy"
    kill -STOP "${AGENT[a]}"; await 60 grep -q 'runs without its agent' "$W/a-agent.log" || fail "the guard has not stepped in"
    v a suspend web || fail "suspend"
    kill -CONT "${AGENT[a]}"; await 60 phase failed || fail "the move does not end"
fi
await 60 listed web '(running|paused)' || fail "web does not settle"
! { advances a web || advances b web; } || bug "the guest that was suspended runs"
fine "it is paused"
