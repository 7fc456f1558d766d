#!/bin/bash
# The guest has arrived with all its pages, but its source does not hear so within the postcopy timeout, and holds its copy.
# Once the move is `completed`, the source must have no definition that `virsh start` could boot.
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
# Only to hold the moment after the commit open.
echo "306: touch $W/struck; while [ -e $W/struck ]; do sleep 0.05; done" >"$W/steps"
fleet a b; boot a web; await 30 listed web || fail "not listed"
throttle a 20mbit
decant vm migrate web --to b --postcopy never --max-downtime 8s --postcopy-timeout 10s --no-wait >/dev/null && await 60 phase active || fail "no precopy"
await 90 test -e "$W/struck" || fail "no commit"
end ${AGENT[a]}; rm "$W/struck"
await 60 runs b web && await 60 listed web || fail "it did not arrive"
ip link set to-b nomaster; start_agent a
await 90 grep -q InDoubt "$W/a-agent.log" || fail "the source is not in doubt"
ip link set to-b master lan
await 60 phase completed && await 60 eval '! qemu_pid a web' && advances b web || fail "it did not complete"
await 30 eval 'v a list >/dev/null && ! v a dominfo web' || bug "the move is completed, and a keeps a definition of it"
fine "a has no definition"
