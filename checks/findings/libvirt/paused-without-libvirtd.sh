#!/bin/bash
# The source's libvirtd dies in the pause, before the commit, and stays away. The guest must run on.
# agent: the agent dies with it. frozen: libvirtd is only stopped. brief: it is back before the agent has missed it.
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = '$W/a.sock'" host a; host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null &
boot a web; fleet a b; await 60 listed web || fail "web is not listed"
signal=KILL; [ "$1" != frozen ] || signal=STOP
victims=${LIBVIRTD[a]}; [ "$1" != agent ] || victims+=" ${AGENT[a]}"
[ "$1" = brief ] || touch "$W/go"
echo "xen-save-devices-state: kill -$signal $victims; touch $W/struck; until [ -e $W/go ]; do sleep 0.05; done" >"$W/steps"
decant vm migrate web --to b --no-wait; await 60 test -e "$W/struck" || fail "no pause"
[ "$1" != brief ] || { end "${LIBVIRTD[a]}" 2>/dev/null; start_libvirtd a; touch "$W/go"; }
await 15 advances a web || bug "the guest is paused until its libvirtd is back"
[ "$1" = brief ] || start_libvirtd a; [ "$1" != agent ] || start_agent a
await 60 phase failed || bug "the move does not end"
await 30 eval 'v a dominfo web | grep -q "^Managed save: *no"' || bug "libvirt shows a managed save image that is none"
migrate web b; await 60 advances b web || bug "it no longer moves"
fine "the guest runs on"
