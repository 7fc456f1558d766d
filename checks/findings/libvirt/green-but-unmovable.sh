#!/bin/bash
# The runbook's checks for the day before must pass only if the night can work.
export TRUST=1
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; boot a web "$(disk /srv/vms/web.qcow2)" "$BY_LIBVIRT"; fleet a b; await 30 listed web || fail "web is not listed"
{ on a decant doctor --agent-config "$W/a/agent.toml" && decant doctor && decant host drain a --dry-run; } >"$W/checks" 2>&1
checks=$?; tail -n 5 "$W/checks"
decant vm migrate web --to b; moved=$?
[ $((checks == 0)) = $((moved == 0)) ] || bug "the checks exit with $checks, and the move with $moved"
runs b web || fail "web is not on b"

v b suspend web; await 30 listed web paused || fail "web is not listed as paused"
await 30 decant rollout start --dry-run || bug "a rollout's dry run fails for a paused domain"
await 30 decant vm migrate web --to a || bug "a rollout's dry run exits with 0, though a paused domain cannot move"

# libvirt migrates no domain that has a block job.
v a resume web; v a blockcopy web vda /srv/vms/copy.qcow2 --transient-job --wait >/dev/null || fail "the block job"
await 30 eval 'decant host drain a --dry-run 2>&1 | grep -q "block job"' || bug "a drain's dry run misses the block job"
! decant rollout start --dry-run || bug "a rollout's dry run exits with 0 though a host is blocked"
fine "the checks are true"
