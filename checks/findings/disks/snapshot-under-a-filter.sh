#!/bin/bash
# snapshot-under-a-filter.sh [control]: a local disk has `copy_on_read='on'`. While it is copied ahead,
# its tenant backs it up in the usual way, by `snapshot-create-as --disk-only` and `blockcommit --pivot`. The control's disk lacks that setting.
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b
head -c 64M /dev/urandom >"$W/noise"; on a qemu-img convert -O qcow2 "$W/noise" $IMAGES/web.qcow2 || fail qemu-img
[ "$CONTROL" ] || driver="copy_on_read='on'"
boot a web "$(drive 0 qcow2 $IMAGES/web.qcow2 "cache='none' $driver")"; ask a web l || fail "the guest"
fleet a b; await 60 listed web || fail "web is not listed"
has() { qmp a web '{"execute": "query-named-block-nodes"}' | grep -q "$1"; }
prepare a --bandwidth 50mbit & preparing=$!
{ await 60 has decant-seed-a && sleep 1; } || fail "no copy ahead"
v a snapshot-create-as web --disk-only --no-metadata --diskspec vda,file=$IMAGES/web.top >/dev/null || fail "the snapshot"
{ ask a web "g 2" && sleep 2 && ask a web "g 0" "f 0"; } || fail "the guest"
# The backup ends as the copy goes over what has been written meanwhile.
await 30 has decant-seed-b && sleep 0.5
{ v a blockcommit web vda --active --shallow --pivot --wait >/dev/null && rm "$W/a$IMAGES/web.top"; } || fail "the commit"
wait $preparing || fail "the preparation"; sleep 5
before=$(ask a web c); [[ $before = "wrong 0 "* ]] || fail "the guest on a: $before"
migrate web b; runs b web || fail "the move"
after=$(ask b web c | tail -n 1); echo "on a: $before"; echo "on b: $after"
[[ $after = "wrong 0 "* ]] || bug "the guest has lost writes that it had flushed during the backup"
fine "every sector is right"
