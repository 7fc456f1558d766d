#!/bin/bash
# agent-stays-down.sh KILL|STOP: the source's agent gets that signal at each call by which it stops its guest, and at each by which it
# lets the guest run again after the destination has failed. The guest must run, whole, before that agent is back; and go on afterwards.
LIMIT=800; . "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = \"$W/relay.sock\"" host a; host b
touch "$W/steps"; python3 "$LIB/relay.py" "$W/relay.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
MIB=64 FILL=4 boot a web "$(disk /srv/vms/web.qcow2)"; v a autostart web >/dev/null
fleet a b
at_rest() { listed web 'a *running' && ! phase active && [ -z "$(v b list --all --name)" ]; }
has_bar() { v a qemu-monitor-command web query-named-block-nodes | grep -q decant-bar; }
has_job() { ! v a domjobinfo web | grep -q 'Job type: *None'; }
is_whole() { runs a web && ! has_job && ! has_bar && [ -L "$W/a/etc/libvirt/qemu/autostart/web.xml" ]; }
has_struck() { [ ! -s "$W/steps" ]; }
tries() { has_struck || { timeout 60 decant vm migrate web --to b --no-wait >/dev/null 2>&1; await 10 has_struck; }; }
ticks_pass() { [ "$(ticks a web)" -gt "$1" ]; }
has_no_guard() { ! pgrep -x -r R,S,D,T decant-guard; }
check() {
    await 60 is_whole || bug "$1: $(state a web), $(has_bar && echo with || echo no) bar, autostart: $(ls "$W/a/etc/libvirt/qemu/autostart")"
    await 60 ticks_pass "$(ticks a web)" || bug "$1: the guest does not advance"
}
FAIL_ON_B="xen-save-devices-state: kill -9 \$(cat $W/b/run/libvirt/qemu/web.pid)"
RECORDS='import os, pathlib, sys; print([os.getxattr(it, name) for it in pathlib.Path(sys.argv[1]).rglob("*") for name in os.listxattr(it) if name.endswith("domain")])'
await 60 at_rest || fail "web is not listed"
# 34 is Suspend, and 307 Confirm.
for call in "blockdev-add decant-bar-2" "blockdev-add decant-bar-3" 34 xen-save-devices-state "blockdev-del decant-bar-2" 307 "blockdev-del decant-bar-3"; do
    { [[ $call != @(blockdev-del*|307) ]] || echo "$FAIL_ON_B"; echo "$call: kill -$1 ${AGENT[a]}"; } >"$W/next"; mv "$W/next" "$W/steps"
    await 90 tries || fail "no call of $call"
    check "with the agent down since $call"
    # The thawed agent still reads that its devices were saved. Its record is looked at as it connects again.
    [ "$1 $call" != "STOP xen-save-devices-state" ] || { echo "query-status: python3 -c '$RECORDS' /proc/${INIT[a]}/root$W/a/memory >$W/record" >"$W/next"; mv "$W/next" "$W/steps"; }
    if [ "$1" = STOP ]; then kill -CONT "${AGENT[a]}"; else start_agent a; fi
    await 90 at_rest && await 10 has_no_guard || bug "after $call the move does not end: $(decant vm list), on b: $(v b list --all --name)"
    check "with the agent back after $call"
    [ ! -e "$W/record" ] || grep -Eq '"source":"(asked|none)"' "$W/record" || bug "a guest that runs here is recorded as $(grep -o '"side.*' "$W/record")"
    has_struck || fail "no job after $call"
    echo "SIG$1 at $call did no harm"
done
! grep -q "someone resumed" "$W/a-agent.log" || bug "the guard's resume was taken for a stranger's"
migrate web b; runs b web || bug "the guest cannot move afterwards"
! grep -q BAD "$W"/?/var/log/libvirt/qemu/web.console || bug "a wrong page"
fine "the guest ran again without its agent"
