#!/bin/bash
# usage: [deleted|moved|state]. An agent starts with no record of a running QEMU, and without its RAM file in `memory_dir`.
#   deleted: both directories were emptied.  moved: the configuration names two others.  state: only `state_dir` is another (the control).
. "$(dirname "$0")/lib.sh"
start_fleet; boot web a; stop a
case ${1:-deleted} in
deleted) rm -rf "$W"/a/state/* "$W"/a/memory/* 2>/dev/null ;;
moved) mkdir -p "$W/a2/memory"; mount_memory a2; sed -i "s,$W/a/,$W/a2/," "$W/a.toml" ;;
state) sed -i "s,$W/a/state,$W/a/state2," "$W/a.toml" ;;
esac
agent a; within 10 hosts_answer; sleep 7
is_gone $PID_a && fixed "the agent does not start: $(tail -1 "$W/a.log")"
vm_list; decant doctor --agent-config "$W/a.toml" | grep -v '^ok'
decant host drain a --timeout 20s; status=$?
[ -n "$(qemus web)" ] || bug "the guest was killed"
[ $status = 0 ] && bug "a is called drained, and web's QEMU runs on it: $(ps -o pid,stat,pcpu -p $(qemus web) | tail -1)"
fixed "a is not called drained"
