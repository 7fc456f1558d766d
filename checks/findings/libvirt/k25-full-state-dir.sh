#!/bin/bash
# A silence of 16 s ends while the destination's `state_dir` is full. In a later one of 10 s its agent restarts. The timeout is 20 s. About a minute.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
on b mount -n -t tmpfs -o size=1M,mode=700 state "$W/b/state" || fail mount
FILL=100 boot a web; fleet a b; await 60 listed web || fail "web is not listed"
throttle a 10mbit
decant vm migrate web --to b --postcopy-timeout 20s --no-wait >/dev/null || fail "no move"; to_postcopy web
cut() { ip link set to-a nomaster; end "${AGENT[b]}"; }
cut; start_agent b; sleep 16
on b grep -q length_ms -r "$W/b/state/engine" || fail "no silence is saved"
on b dd if=/dev/zero of="$W/b/state/filler" bs=4k 2>/dev/null; ip link set to-a master lan
await 10 phase postcopy-active && sleep 2 && runs b web || fail "the first silence was not survived"
cut; on b rm "$W/b/state/filler"; start_agent b; sleep 10
ip link set to-a master lan; throttle a 1gbit
await 60 phase completed && runs b web || bug "a silence of 10 s lost the VM: $(grep -o 'the migration failed.*' "$W/b-agent.log")"
fine "both silences were survived"
