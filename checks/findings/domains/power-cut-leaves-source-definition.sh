#!/bin/bash
# power-cut-leaves-source-definition.sh [end|new-controller|busy|pause]: the source loses power, and comes back.
# At the end, the destination has every page, and a must forget the VM, also if the controller is restarted meanwhile,
# or if a has a QEMU that never runs, as one that is just ending, when the controller first tells it.
# At the pause, autostart has just been turned off. The VM dies with a, and must get it back.
CASE=${1:-end} LIMIT=500
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
TABLE="socket = \"$W/relay.sock\"" host a; host b
touch "$W/steps"; python3 "$LIB/relay.py" "$W/relay.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
boot a web; v a autostart web >/dev/null
fleet a b; await 60 listed web || fail "web is not listed"
[ $CASE = pause ] && call=34 || call=307
# All of a stops at once, or the agent's guard may take the guest back before the power has gone.
echo "$call: kill -STOP \$(pgrep --ns ${INIT[a]} --nslist uts); kill -9 ${AGENT[a]} ${LIBVIRTD[a]}" >"$W/steps"
decant vm migrate web --to b --no-wait >/dev/null 2>&1
await 120 test ! -s "$W/steps" && { [ $CASE = pause ] || await 60 runs b web; } || fail "it did not move"
power_off a
if [ $CASE = new-controller ]; then end $CONTROLLER; decant controller --config "$W/controller.toml" >>"$W/controller.log" 2>&1 & fi
# As `libvirt-guests` does at a boot, before the agent is up.
power_on a; ! v a start web || bug "a second copy has started"
[ $CASE != busy ] || { rmdir "$W/a/var/lib/libvirt/qemu/save/web.save" && v a start --paused web >/dev/null; } || fail start
start_agent a; ip neigh flush all; on b ip neigh flush all
if [ $CASE = busy ]; then await 120 grep -aq 'answered.*/tidy' "$W/a-agent.log" || bug "a is not told"; sleep 1; v a destroy web >/dev/null; fi
if [ $CASE = pause ]; then
    await 120 test -L "$W/a/etc/libvirt/qemu/autostart/web.xml" || bug "the VM never left a, and has lost its autostart"
    fine "a has its autostart back"
fi
is_gone() { local names; names=$(v a list --all --name) && [ -z "$names" ]; }
await 120 is_gone || bug "the VM runs on b, and a keeps a definition of it, which is $(state a web)"
v b dominfo web | grep -q 'Persistent: *yes' || bug "no host has a definition"
fine "a has no definition"
