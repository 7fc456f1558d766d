#!/bin/bash
# usage: resume-not-taken-back.sh [control|restart].  b runs the guest in postcopy, falls silent and is removed. a's agent is told to resume its copy, and fails, as its QEMU is frozen.
# b is added again, still cut off from a, and the fleet lists the guest there. a's stale copy must not run once it thaws. With `control` nobody tries to resume it.
# With `restart` a's agent is restarted after the thaw.
. "$(dirname "$0")/lib.sh"
# By its console's size. That file may have no name to be found by.
written() { find -L /proc/$1/fd -maxdepth 1 -type f -printf '%s ' 2>/dev/null; }
runs() { [ "$(written $1; sleep 1)" != "$(written $1)" ]; }
ticker_disk "$W/disk"; storage "$W/disk" # Where locks reach, QEMU's own would refuse the resume.
TOP='bandwidth = "10mbit"' TABLES="vouched_directories = ['$W/vms/shared']" start_fleet
boot web a 32MiB "{\"path\":\"$W/vms/shared/disk\",\"cache\":\"writeback\"}"; fill web 20; SOURCE=$(qemus web)
decant vm migrate web --no-wait --postcopy-timeout forever &>/dev/null; within 20 phase_is web active && decant migration postcopy web &>/dev/null
within 20 phase_is web postcopy-active && DESTINATION=$(qemus web | grep -vx $SOURCE) && within 10 runs $DESTINATION || setup_failed "no postcopy"
nft 'add table ip t; add chain ip t in { type filter hook input priority 0; }; add rule ip t in tcp dport 7402 drop' || setup_failed "this needs nft"
kill -STOP $PID_b
within 40 decant host remove b &>/dev/null && within 40 state_is web held || setup_failed "a holds no copy: $(vm_list)"
kill -STOP $SOURCE
# The controller knows here that the guest has run. This is the command that it sends when it does not.
ask_a() { local dir=$W/certs/controller; curl -s --noproxy '*' --cacert "$dir/ca.pem" --cert "$dir/cert.pem" --key "$dir/key.pem" --resolve a.host.decant:7401:127.0.0.2 "https://a.host.decant:7401/v2/$1" "${@:2}"; }
EPOCH=$(ask_a report | python3 -c 'import json, sys; print(json.load(sys.stdin)["vms"][0]["epoch"])') || setup_failed "no report of a's"
[ "$1" = control ] || ask_a vms/web/resolve -d "{\"epoch\":$EPOCH,\"resume\":true}" -w ' %{http_code}\n' | grep ' 50.$' || setup_failed "a's agent has not failed to resume it"
kill -CONT $PID_b; within 20 decant host add b 127.0.0.3:7401 &>/dev/null
within 20 hosts_answer && within 10 runs $DESTINATION || setup_failed "b does not run the guest: $(vm_list)"
vm_list; kill -CONT $SOURCE
[ "$1" != restart ] || { stop a; agent a; }
within 10 runs $SOURCE && within 10 runs $DESTINATION && { vm_list; bug "two copies run, though the resume failed, and b was back before the next try"; }
fixed "one copy runs"
