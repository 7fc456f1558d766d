#!/bin/bash
# frozen-agent.sh: a guest finishes a `virsh reboot` in precopy, while its source's agent stands still for longer than libvirt waits for the job.
. checks/findings/events/lib.sh
set_up
v a reboot web >/dev/null; await 10 has_said button || fail "the guest misses its button"
hold_at precopy; kill -STOP "${AGENT[a]}"
order a o off; await 40 has_said boot 2
kill -CONT "${AGENT[a]}"
await 20 has_said boot 2 || bug "the guest is not restarted; $(where)"
fine "libvirt has restarted the guest"
