#!/bin/bash
# usage: resume-not-taken-back.sh [control].  b runs the guest in postcopy, falls silent and is removed. `vm resolve --resume` on a fails, as its QEMU is frozen.
# b is added again, still cut off from a, and the fleet lists the guest there. a's stale copy must not run once it thaws. With `control` nobody tries to resume it.
. "$(dirname "$0")/lib.sh"
runs() { local console=$(find /proc/$1/fd -lname '*/console' 2>/dev/null | head -1); [ "$console" ] && [ "$(stat -Lc %s $console; sleep 1)" != "$(stat -Lc %s $console)" ]; }
ticker_disk "$W/disk"; storage "$W/disk" # Where locks reach, QEMU's own would refuse the resume.
TOP='bandwidth = "10mbit"' TABLES="vouched_directories = ['$W/vms/shared']" start_fleet
boot web a 32MiB "{\"path\":\"$W/vms/shared/disk\",\"cache\":\"writeback\"}"; fill web 20; SOURCE=$(qemus web)
decant vm migrate web --no-wait --postcopy-timeout forever &>/dev/null; within 20 phase_is web active && decant migration postcopy web &>/dev/null
within 20 phase_is web postcopy-active && DESTINATION=$(qemus web | grep -vx $SOURCE) && within 10 runs $DESTINATION || setup_failed "no postcopy"
nft 'add table ip t; add chain ip t in { type filter hook input priority 0; }; add rule ip t in tcp dport 7402 drop' || setup_failed "this needs nft"
kill -STOP $PID_b
within 40 decant host remove b &>/dev/null && within 40 state_is web held || setup_failed "a holds no copy: $(vm_list)"
kill -STOP $SOURCE
[ "$1" = control ] || ! decant vm resolve web --resume || setup_failed "it resumed"
kill -CONT $PID_b; within 20 decant host add b 127.0.0.3:7401 &>/dev/null
within 20 hosts_answer && runs $DESTINATION || setup_failed "b does not run the guest: $(vm_list)"
vm_list; kill -CONT $SOURCE
within 10 runs $SOURCE && runs $DESTINATION && { vm_list; bug "two copies run, though the resume failed, and b was back before it was repeated"; }
fixed "one copy runs"
