#!/bin/bash
# `virsh dump` to slow storage is asked for on the destination in postcopy. It waits for the move's job, and then holds the domain
# for longer than libvirt lets a call wait. The domain must still get its checkpoint.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; MIB=320 FILL=300 boot a web "$(disk /srv/vms/web.qcow2)"
v a checkpoint-create-as web monday >/dev/null || fail "no checkpoint"
fleet a b; throttle a 40mbit; hold_postcopy web; await 60 listed web; decant vm migrate web --to b --no-wait || fail "no move"
to_held_postcopy web; await 60 eval 'v b domjobinfo web | grep -q Unbounded' || fail "no job"
# A pipe that is read late stands for a big guest, or slow storage.
mkfifo -m 666 "$W/shared/dump"; { sleep 35; cat >/dev/null; } <"$W/shared/dump" &
on b timeout 120 virsh -q dump web /srv/vms/dump --memory-only & call=$!
sleep 1; throttle a 10gbit; release web Postcopy; wait $call || fail "no dump"
await 60 phase completed || fail "the move does not end"
v b checkpoint-list web --name | grep -q monday || bug "the move completed, and neither host has the checkpoint"
fine "it has its checkpoint"
