#!/bin/bash
# written-in-a-move.sh file|device [by-stream] [control]: once a move has copied the start of a raw disk, another process writes there, and the guest
# reads that. The move must fail, or take the write along. In the control it is only read, as by udev and LVM, and the guest must move.
# libvirt has its default `remember_owner`.
export TRUST=1 TABLE="devices = ['/var/lib/libvirt/images/web.raw']"; [ "$1" = device ] || TABLE=
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
[[ " $* " != *" by-stream "* ]] || CARRIER_MARK=$BY_LIBVIRT
host a; host b; remember_owners a b
disk=$W/a$IMAGES/web.raw; head -c 4M /dev/zero | tr '\0' '\273' >"$W/new"
if [ "$1" = device ]; then
    head -c 64M /dev/urandom >"$W/a.lv"; truncate -s 64M "$W/b.lv"; export TYPE=block
    for h in a b; do block_device $h $IMAGES/web.raw "$W/$h.lv"; done
else head -c 64M /dev/urandom >"$disk"; fi
boot a web "$(drive 0 raw $IMAGES/web.raw "cache='none'")"; ask a web "w 0 0 8192 17" "f 0"
fleet a b; await 60 listed web || fail "web is not listed"
throttle a 20mbit; hold web BeforePause
decant vm migrate web --to b >"$W/outcome" 2>&1 & move=$!
has_start() { for copy in "$W/b$IMAGES"/web.raw*; do cmp -s -n $((8 << 20)) "$disk" "$copy" && return; done; return 1; }
await 60 has_start || fail "no copy: $(cat "$W/outcome")"
if [ -z "$CONTROL" ]; then dd if="$W/new" of="$disk" bs=1M conv=fsync,notrunc status=none || fail dd
elif [ "$1" = device ]; then head -c 4096 "$disk" >/dev/null; fi
before=$(ask a web "s 0 0 8192"); [[ $CONTROL || $before = *=187* ]] || fail "the guest does not see the write"
release web BeforePause; wait $move; tail -n 2 "$W/outcome"
if ! runs b web; then
    [ -z "$CONTROL" ] || bug "the move has failed, though nobody wrote"
    { await 30 runs a web && grep -q 'another process' "$W/outcome"; } || fail "the move"
    fine "the move failed, and the guest stays"
fi
after=$(ask b web "s 0 0 8192"); echo "on a: $before"; echo "on b: $after"
[ "$before" = "$after" ] || bug "the guest reads the data from before the write again"
fine "the guest reads the same"
