#!/bin/bash
# commit-is-refused.sh [control]: a guest's disk is shared, and a snapshot has given it a local overlay. While that is copied ahead, the tenant commits it
# into the shared disk, and tries that for 10 s. The control has no copy ahead.
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b
on a qemu-img create -q -f qcow2 /srv/vms/web.qcow2 64M || fail qemu-img
boot a web "$(drive 0 qcow2 /srv/vms/web.qcow2 "cache='none'")"
v a snapshot-create-as web --disk-only --no-metadata --diskspec vda,file=$IMAGES/web.top >/dev/null || fail "the snapshot"
{ ask a web l "g 1" && sleep 2 && ask a web "g 0" "f 0"; } || fail "the guest"
fleet a b; await 60 listed web || fail "web is not listed"
if [ -z "$CONTROL" ]; then
    { decant host drain a --prepare --bandwidth 1mbit --no-wait >/dev/null && await 60 eval "compgen -G '$W/b$IMAGES/*partial*'"; } || fail "no copy ahead"; sleep 2
fi
commits() { v a blockcommit web vda --active --pivot --wait >"$W/said" 2>&1; }
await 10 commits || bug "the tenant's commit is refused for as long as the pass lasts: $(head -n 1 "$W/said")"
fine "the commit works"
