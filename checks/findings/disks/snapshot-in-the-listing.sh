#!/bin/bash
# snapshot-in-the-listing.sh [control]: a tenant backs up in the usual way, by `snapshot-create-as --disk-only` and `blockcommit --pivot`, just as a
# copy ahead begins. Its first disk is large, so listing that takes a while. Its second is an overlay. In the control the backup comes a little later.
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b
head -c 32M /dev/zero | tr '\0' '\273' >"$W/shared/base.raw"
head -c 10M /dev/urandom >"$W/noise"
on a qemu-img create -q -f qcow2 -o preallocation=metadata $IMAGES/data.qcow2 500G || fail qemu-img
on a qemu-io -c "write -s $W/noise 0 10M" $IMAGES/data.qcow2 >/dev/null || fail qemu-io
on a qemu-img create -q -f qcow2 -o "${OPTIONS:-compat=1.1}" -F raw -b /srv/vms/base.raw $IMAGES/root.qcow2 || fail qemu-img
boot a web "$(drive 0 qcow2 $IMAGES/data.qcow2 "cache='none'")$(drive 1 qcow2 $IMAGES/root.qcow2 "cache='none' discard='unmap'")"
ask a web "w 1 0 1024 17" "z 1 8192 4096 1" "f 1" || fail "the guest"; before=$(ask a web "s 1 0 32768")
fleet a b; await 60 listed web || fail "web is not listed"
prepare a --bandwidth 8mbit & preparing=$!
await 60 eval "qmp a web '{\"execute\":\"query-block-exports\"}' | grep -q decant-seed-disk-1" || fail "no listing"; began=$(date +%s%3N)
[ -z "$CONTROL" ] || await 60 eval "! qmp a web '{\"execute\":\"query-block-exports\"}' | grep -q decant"
v a snapshot-create-as web --disk-only --no-metadata --atomic --diskspec vda,snapshot=no --diskspec vdb,file=$IMAGES/root.top >/dev/null || fail "the snapshot"
await 60 eval "! qmp a web '{\"execute\":\"query-block-exports\"}' | grep -q decant"; echo "the listing took $(($(date +%s%3N) - began)) ms"
{ v a blockcommit web vdb --active --shallow --pivot --wait >/dev/null && rm "$W/a$IMAGES/root.top"; } || fail "the commit"
wait $preparing || fail "the preparation"
[ "$(ask a web "s 1 0 32768")" = "$before" ] || fail "the backup has changed the disk"
migrate web b; runs b web || fail "the move"
after=$(ask b web "s 1 0 32768"); echo "on a: $before"; echo "on b: $after"
[ "$before" = "$after" ] || bug "the guest reads its base's data where it had written and flushed its own"
fine "the guest reads what it wrote"
