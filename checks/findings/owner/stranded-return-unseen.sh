#!/bin/bash
# stranded-return-unseen.sh off|suspended [control]: b loses power after Finish, and comes back in doubt. Its agent is then down for a while, in which a resumes the guest,
# and plain `virsh migrate --copy-storage-all` brings it to b. It runs there, and is shut off or suspended. b's agent starts. In the control it starts before that last step.
# shellcheck disable=SC1091,SC2015,SC2016,SC2034,SC2086
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
file=/var/lib/libvirt/images/web.qcow2
host a; TABLE="socket = '$W/b.sock'" host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
boot a web "$(disk $file)"
hold web BeforeResume; fleet a b; await 60 listed web || fail "web is not listed"
printf "%s\n" "306: true" "212: touch $W/struck; sleep infinity" >"$W/step"
await 30 decant vm migrate web --to b --no-wait || fail "no move"
held web BeforeResume; cp "$W/step" "$W/steps"; release web BeforeResume
await 60 test -e "$W/struck" && [ -e "$W/b$file" ] || fail "no Finish"
power_off b; power_on b; sed -i /^socket/d "$W/b/agent.toml"; start_agent b; ip neighbour flush all; on a ip neighbour flush all
await 60 test ! -e "$W/b/var/lib/libvirt/qemu/save/web.save" || fail "the start blocker stays"
await 90 listed web held || fail "not held"; sleep 3; end "${AGENT[b]}"
await 60 decant host remove b && await 20 decant vm resolve web --resume || fail "$(decant host remove b 2>&1)"
await 30 advances a web || fail "a does not resume it: $(decant vm resolve web --resume 2>&1)"
await 10 test ! -e "$W/a/var/lib/libvirt/qemu/save/web.save"
v a migrate --live --persistent --undefinesource --copy-storage-all web qemu+tcp://b/system && advances b web || fail "virsh migrate"
back() { start_agent b; await 30 decant host add b 10.9.0.3:7401 || fail "host add"; }
[ "$2" != control ] || { back; sleep 8; }
if [ "$1" = off ]; then v b destroy web; else v b suspend web; fi
[ "$2" = control ] || back; sleep 15
[ "$1" = off ] || { v b destroy web; sleep 8; }
echo "b: $(v b list --all --title | xargs); $(cd $W/b/var/lib/libvirt/images && echo ./*); a: $(v a list --all --name)"
v b start web || bug "the guest's only host cannot start it; its disks there: $(cd $W/b/var/lib/libvirt/images && echo ./*)"
fine "it starts"
