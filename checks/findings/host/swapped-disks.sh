#!/bin/bash
# usage: swapped-disks.sh [control]
# A VM has two disks. Their files swap names while it runs, as when an operator prepares its next boot. Then it is moved.
. "$(dirname "$0")/lib.sh"
start_fleet; cd_vms() { (cd "$W/vms" && "$@"); }
truncate -s 4M "$W/vms/one" "$W/vms/two"
linux vm 160MiB "mib=8 writes=100 io=both io_us=5000" "{\"path\":\"$W/vms/one\"},{\"path\":\"$W/vms/two\"}"
sleep 2; echo "Before: $(said vm)"
[ "$1" = control ] || { mv "$W/vms/one" "$W/vms/x"; mv "$W/vms/two" "$W/vms/one"; mv "$W/vms/x" "$W/vms/two"; }
sleep 2; [[ $(said vm) = *" 0 bad blocks"* ]] || setup_failed "bad blocks before any move"
move() { decant vm migrate vm >"$W/out" 2>&1 || ! grep -q 'does not answer' "$W/out"; }
within 60 move; tail -1 "$W/out" | cut -c1-300
has_bad_blocks() { said vm | grep -q ' [1-9][0-9]* bad blocks'; }
has_bad_blocks || within 30 speaks vm || bug "the guest has stopped"
echo "After:  $(said vm)"
[[ $(said vm) = *" 0 bad blocks"* ]] && fixed "the guest has its own disk"
bug "the move gave the guest its second disk in place of its first"
