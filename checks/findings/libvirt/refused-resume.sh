#!/bin/bash
# refused-resume.sh operator|agent: another program has the shared disk as the guest arrives, so QEMU refuses to resume it, and b's agent dies.
# The refused resume is an operator's, or that agent's own. Once the program has ended and the agent is back, the guest must run.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
boot a web "$(disk /srv/vms/web.qcow2)"; fleet a b; await 60 listed web || fail "web is not listed"
FINISH=306 GET_STATE=212 RESUME=28
lock="nsenter -t ${INIT[a]} -m stdbuf -oL qemu-io -c length -c 'sleep 600000' /srv/vms/web.qcow2"
last=$GET_STATE; [ "$1" != agent ] || last=$RESUME
printf '%s\n' "$FINISH: $lock >$W/locker & echo \$! >$W/pid; until [ -s $W/locker ]; do sleep 0.05; done" "$last: kill -9 ${AGENT[b]}; touch $W/killed" >"$W/steps"
await 30 decant vm migrate web --to b --no-wait || fail "no move"
await 60 test -e "$W/killed" || fail "no Finish"
[ "$1" = agent ] || ! v b resume web || fail "the resume works"
await 60 grep -q "QEMU command 'cont'" "$W/b-libvirtd.log" || fail "QEMU has refused no resume"
# libvirtd saves the trace of that with the domain's next change.
v b desc web --live paused || fail desc
[[ $(state b web) = paused* ]] || fail "it runs already"
end "$(cat "$W/pid")"; start_agent b
await 60 eval 'phase completed || phase failed' || bug "the move does not end"
await 20 advances b web || bug "the guest has never run on b: $(decant migration show web | head -n 1)"
fine "the guest runs"
