#!/bin/bash
# verdict-on-a-doubt.sh controller|proxy resume|discard|alone: b's agent and QEMU die just after Finish, so nothing tells whether the
# guest ran there. b must refuse to start the domain, after a reboot too, until it has the verdict. With `proxy` b's agent is down
# as that is given. With `alone` a is gone for good, and the operator tells b.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
way=$1 verdict=$2 table=
[ "$way" = controller ] || table=$PROXY
TABLE=$table host a; TABLE=$table$'\n'"socket = '$W/b.sock'" host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
boot a web "$(disk /var/lib/libvirt/images/web.qcow2)"
echo "306: true" >"$W/steps"; echo "212: touch $W/struck; while [ -e $W/struck ]; do sleep 0.05; done" >>"$W/steps"
if [ "$way" = controller ]; then
    fleet a b; await 60 listed web || fail "web is not listed"
    await 30 decant vm migrate web --to b --postcopy never --no-wait || fail "no move"
    resolve() { decant vm resolve web "$2"; }
else
    HOST=b disk /var/lib/libvirt/images/web.qcow2 >/dev/null; start_proxy
    daemon a virsh virsh -c 'qemu+unix:///system?socket=/run/proxy.sock' migrate --live --p2p --persistent --undefinesource --copy-storage-all web qemu+tcp://b/system
    resolve() { on "$1" decant vm resolve web "$2" --local="$W/$1/agent.toml"; }
fi
await 60 test -e "$W/struck" || fail "no Finish"
end "${AGENT[b]}"; end "$(qemu_pid b web)"; rm "$W/struck"
is_defined() { v b list --all --persistent --name | grep -qx web; }
is_blocked() { is_defined || bug "b has no definition $1"; ! v b start web 2>/dev/null || bug "b starts it $1"; }
await 30 eval "state b web | grep -q '^shut off'" || fail "b's QEMU stays"
is_blocked "while its agent is down"

start_agent b
{ await 60 eval "[ ! -L '$W/b/etc/libvirt/qemu/web.xml' ] && grep -q Held '$W/a-agent.log'"; } || fail "the move is not in doubt"
is_blocked "in doubt"
power_off b; power_on b; ip neigh flush all; on a ip neigh flush all
is_blocked "after a reboot"
if [ "$way" = controller ] || [ "$verdict" = alone ]; then start_agent b; fi

if [ "$verdict" = alone ]; then
    power_off a
    [ "$way" = proxy ] || await 60 decant host remove a || fail "a cannot be removed"
    await 60 resolve b --discard || bug "b cannot be told: $(resolve b --discard 2>&1)"
else
    await 60 resolve a "--$verdict" || fail "no verdict: $(resolve a "--$verdict" 2>&1)"
    # The verdict must outlast the agent that took it.
    [ "$way" = controller ] || { is_blocked "before it has heard"; end "${AGENT[a]}"; start_agent a; start_agent b; }
fi

if [ "$verdict" != resume ]; then
    { await 30 v b start web && runs b web; } || bug "b does not start the only copy"
    fine "b started it only after the verdict"
fi
advances a web || bug "it does not run on a"
await 30 eval '! is_defined' || bug "b keeps its definition"
find "$W/b/var" -name 'web.xml*' | grep -q . || bug "b's definition was not set aside"
if [ "$way" = controller ]; then
    migrate web b; advances b web || bug "it cannot move to b afterwards"
    v b destroy web >/dev/null; v b start web >/dev/null || bug "b does not start it after that move"
fi
fine "b never started its older copy"
