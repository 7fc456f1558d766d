#!/bin/bash
# usage: held-after-outcome.sh stayed|lost [control]
# The source's agent is down from the commit on, and the move gets its final outcome from the destination. That host, now empty, is rebooted,
# and the controller restarts (not in `control`). Then the source's agent is back, with a paused copy.
. "$(dirname "$0")/lib.sh"
TOP='bandwidth = "20mbit"' start_fleet
boot web a; fill web 20; SOURCE=$(qemus web)
# step_is PID STEP: the last byte of the marker on that QEMU's RAM. 1 is the pause, 2 the commit, and 17 a destination that has loaded.
await_step() { timeout 30 python3 -c '
import os, sys, time
while os.getxattr(sys.argv[1], "trusted.decant.step")[-1] != int(sys.argv[2]) if "trusted.decant.step" in os.listxattr(sys.argv[1]) else True: time.sleep(0.001)' "$(ram_of $1)" $2 || setup_failed "no step $2"; }
flags="--postcopy-timeout 3s"; [ "$1" = lost ] || flags="--postcopy never --max-downtime 3s"
decant vm migrate web --no-wait $flags &>/dev/null; within 20 phase_is web active || setup_failed "no move"
ARRIVING=$(qemus web | grep -vx $SOURCE)
if [ "$1" = stayed ]; then
    # The commit is made, and never read.
    kill -STOP $ARRIVING; await_step $SOURCE 1; sleep 5
    kill -STOP $PID_a; kill -CONT $ARRIVING; await_step $ARRIVING 17; sleep 0.1
    kill -STOP $PID_b; kill -CONT $PID_a; await_step $SOURCE 2
    kill -9 $PID_a $PID_b; agent b
else
    decant migration postcopy web &>/dev/null; await_step $ARRIVING 18; within 5 ticks web || setup_failed "it never ran on b"; kill -9 $PID_a $ARRIVING
fi
outcome() { decant migration show web --json 2>/dev/null | sed -n 's/^ *"vm_outcome": "\(.*\)",/\1/p' | head -1; }
has_outcome() { [ "$(outcome)" = "$1" ]; }
within 40 has_outcome $1 || setup_failed "another outcome: $(decant migration show web | head -1; vm_list; tail -n 4 "$W"/b.log)"
decant host drain b --timeout 20s 2>&1 | tail -1
stop b; umount -l "$W"/b/state/vms/*/{log,console} 2>/dev/null; rm -rf "$W"/b/state/*; umount -l "$W/b/memory"; mount_memory b; agent b; sleep 3
[ "$2" = control ] || { stop c; controller; }
agent a; within 30 hosts_answer || setup_failed "the hosts are not back"; sleep 3
is_resolved() { ! state_is web 'held|leaving'; }
within 20 is_resolved && { vm_list; fixed "the held copy was resolved by the outcome"; }
vm_list; decant migration show web | cut -c1-300 | head -8
[ "$1" = stayed ] && bug "the move is known to have stayed, but the only copy of the guest is left paused"
decant vm resolve web --resume && within 10 ticks web && bug "the move is still '$(outcome)', and the guest ran on b; yet its earlier copy was kept, and runs again"
bug "the copy of a VM that is known to be lost stays held"
