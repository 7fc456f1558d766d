#!/bin/bash
# resolved-before-the-confirm.sh [control]: b is in doubt about web, and is down while the operator resumes a's held copy. The store is then lost, and b is the first host to be added.
# No VM may be resolved before `host confirm`. In the control a is added first.
# shellcheck disable=SC1091,SC2015,SC2016,SC2046,SC2086
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
boot a web "$(disk /var/lib/libvirt/images/web.qcow2)"
echo "306: true" >"$W/steps"; echo "212: touch $W/struck; while [ -e $W/struck ]; do sleep 0.05; done" >>"$W/steps"
fleet a b; await 60 listed web || fail "web is not listed"
await 30 decant vm migrate web --to b --postcopy never --postcopy-timeout 5s --no-wait || fail "no move"
await 60 test -e "$W/struck" || fail "no Finish"
end "${AGENT[b]}"; end "$(qemu_pid b web)"; rm "$W/struck"
await 30 eval "state b web | grep -q '^shut off'" || fail "b's QEMU stays"; start_agent b
await 60 eval "[ ! -L '$W/b/etc/libvirt/qemu/web.xml' ] && grep -q Held '$W/a-agent.log'" || fail "the move is not in doubt"
power_off b
await 60 decant host remove b && await 60 decant vm resolve web --resume && advances a web || fail "no resume: $(decant vm list)"
end $CONTROLLER; rm "$W/store"
power_on b; ip neigh flush all; on a ip neigh flush all; start_agent b
decant controller --config "$W/controller.toml" >>"$W/controller.log" 2>&1 & disown
[ "$1" != control ] || await 20 decant host add a "${ADDRESS[a]}:7401"
await 20 decant host add b "${ADDRESS[b]}:7401" || fail "host add"; sleep 3
decant host list | cut -c1-250; decant vm list; on b decant doctor --config "$W/b/agent.toml" 2>&1 | grep -i web
decant vm resolve web --discard || fine "it is refused"
v b start web || fine "b does not start it"
advances a web && advances b web || fail "no two copies"
bug "vm resolve is obeyed before host confirm, and web runs on both a and b"
