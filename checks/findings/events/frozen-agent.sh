#!/bin/bash
# frozen-agent.sh precopy|postcopy [by-stream]: a guest finishes a `virsh reboot` at that step, while its host's agent stands still for longer than libvirt waits for the job.
# shellcheck disable=SC2015 # Each `||` is for the failure of any command before it.
. checks/findings/events/lib.sh
set_up "" ""
v a reboot web >/dev/null; await 10 has_said button || fail "the guest misses its button"
home=a; [ "$1" = precopy ] || home=b
hold_at "$1"
# In postcopy the guest needs that agent until it has powered off, so the relay holds the agent's watch back meanwhile.
if [ $home = a ]; then
    kill -STOP "${AGENT[a]}"; order a o off
else
    kill -STOP "${RELAY[b]}"; order b o off; kill -STOP "${AGENT[b]}"; kill -CONT "${RELAY[b]}"
fi
await 40 has_said boot 2
kill -CONT "${AGENT[$home]}"; let_pages_go
await 20 has_said boot 2 && await 20 runs $home web || bug "the guest is not restarted; $(where)"
fine "libvirt has restarted the guest"
