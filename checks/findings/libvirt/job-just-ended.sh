#!/bin/bash
# A block job has ended, and the domain's host has yet to look again. A move that is ordered then must not be refused for that job.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; boot a web "$(disk /srv/vms/web.qcow2)"; fleet a b; await 30 listed web || fail "web is not listed"
v a blockcopy web vda /srv/vms/copy.qcow2 --transient-job --wait >/dev/null || fail "the block job"
await 30 eval 'decant vm list --json | grep -q "block job"' || fail "the job is not reported"
kill -STOP "${AGENT[a]}"
v a blockjob web vda --abort || fail "the job does not end"
decant vm migrate web --to b >"$W/outcome" 2>&1 & order=$!
# A refusal comes at once.
sleep 1; kill -CONT "${AGENT[a]}"
wait $order || bug "it was refused: $(cat "$W/outcome")"
runs b web || fail "web is not on b"
fine "it has moved"
