#!/bin/bash
# Debian 12. In precopy a tenant says `virsh blockresize` on the source, which waits for the move's job. The source's agent is killed in the pause, before the commit.
# The guest must run on. paused: the guest is suspended, and the destination's QEMU dies in place of the agent. control: no such call.
# frozen: the agent is stopped, and not killed. CALL may name another virsh command.
export SUITE=${SUITE:-bookworm} MACHINE=${MACHINE:-pc-q35-7.2}
CONTROL=; [[ " $* " != *" control "* ]] || CONTROL=1
. "$(dirname "$0")/lib/hosts.sh"
chmod 777 "$W/shared"; TABLE="socket = '$W/relay.sock'" host a; host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/relay.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
FILL=64 boot a web "$(disk /srv/vms/web.qcow2)"; [ "$1" != paused ] || v a suspend web >/dev/null
fleet a b; await 60 listed web '(running|paused)' || fail "web is not listed"; throttle a 20mbit
decant vm migrate web --to b --postcopy never --no-wait >/dev/null 2>&1
await 60 phase active || fail "no precopy"
signal=KILL; [ "$1" != frozen ] || signal=STOP
victim=${AGENT[a]}; [ "$1" != paused ] || victim=$(qemu_pid b web)
# The relay times the kill. b's agent stands still for a moment, so that the kill falls after the save and before the commit.
echo "xen-save-devices-state: kill -STOP ${AGENT[b]}; (sleep 0.4; kill -$signal $victim; kill -CONT ${AGENT[b]}) &" >"$W/steps"
[ -n "$CONTROL" ] || v a "${CALL:-blockresize web vda 32M}" &
sleep 1; throttle a 10gbit; await 25 test ! -s "$W/steps" || fail "no pause"
sleep 3
case $1 in
paused) ;;
frozen) wait; kill -CONT "${AGENT[a]}" ;;
*) start_agent a ;;
esac
wait; await 60 phase failed || fail "the move did not fail"; sleep 2
decant migration show web | head -n 1; echo "a: $(state a web); b: $(state b web)"; grep -h Assertion "$W/a/var/log/libvirt/qemu/web.log"
[ "$1" != paused ] || v a resume web >/dev/null 2>&1
await 10 advances a web || bug "the move failed before its commit, and the guest is $(state a web) on its source"
fine "the guest runs on its source"
