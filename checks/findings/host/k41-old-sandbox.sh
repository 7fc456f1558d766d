#!/bin/bash
# usage: k41-old-sandbox.sh C4D8218_BINARY.  The first release launches a QEMU, and then its host is upgraded. That QEMU must not run as root.
. "$(dirname "$0")/lib.sh"
start_fleet "$(realpath "$1")"; boot vm a
for daemon in a b c; do stop $daemon; done; agent a; agent b; controller
within 120 hosts_answer && within 120 state_is vm running || setup_failed "the new agent has not taken the VM over"
user=$(awk '/^Uid:/ { print $3 }' "/proc/$(qemus vm)/status") && [ -n "$user" ] || setup_failed "it has no QEMU"
[ "$user" != 0 ] || bug "a QEMU that the first release launched still runs as root"
fixed "its QEMU runs as user $user"
