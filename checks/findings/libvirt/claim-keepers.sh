#!/bin/bash
# A move of a domain leaves a process that keeps its claim on each image. A dry run must leave none, a second move must add none,
# and none may outlive the source's QEMU. With `snapshot`, none may stay on an image that has become a backing file.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; FILL=96 boot a web "$(disk /srv/vms/web.qcow2)"
fleet a b; await 60 listed web || fail "web is not listed"
# A keeper has its image as standard input.
has_keepers() { [ "$(find /proc/[0-9]*/fd/0 -lname '*/web.qcow2' 2>/dev/null | wc -l)" = "$1" ]; }
await 60 decant vm migrate web --to b --dry-run || fail "the dry run fails"
has_keepers 0 || bug "a dry run has left a process"
throttle a 20mbit
for _ in 1 2; do
    await 60 decant vm migrate web --to b --no-wait && await 60 phase active || fail "the move does not begin"
    has_keepers 1 || bug "a move's claim has no keeper, or several"
    await 20 decant migration cancel web && await 60 eval '! phase active' || fail "the move is not cancelled"
done
if [ "$1" = snapshot ]; then
    await 60 v a snapshot-create-as web --disk-only --no-metadata --diskspec vda,file=/srv/vms/top.qcow2 || fail "no snapshot"
    await 60 has_keepers 0 || bug "a backing file stays claimed"
    fine "the claim has gone with the last write"
fi
throttle a 10gbit; migrate web b; runs b web || fail "web has not moved"
await 60 has_keepers 0 || bug "a keeper outlives its QEMU"
fine "one keeper, from the first move until QEMU's exit"
