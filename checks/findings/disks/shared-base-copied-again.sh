#!/bin/bash
# shared-base-copied-again.sh [control]: an overlay on a shared base is copied ahead. During its move the same base is copied over itself, as `cp` does.
# The move must fail, or every sector must be right. In the control the base is only touched, as by Nova, and the guest must move.
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b; remember_owners a b
base=$W/shared/base.raw
head -c 64M /dev/urandom >"$W/base"; cp "$W/base" "$base"
on a qemu-img create -q -f qcow2 -F raw -b /srv/vms/base.raw $IMAGES/web.qcow2 || fail qemu-img
boot a web "$(drive 0 qcow2 $IMAGES/web.qcow2 "cache='none'")"; ask a web "w 0 0 2048 17" "f 0"
fleet a b; await 60 listed web || fail "web is not listed"
prepare a || fail "the preparation"
ask a web "p 0 32768 200 9" "f 0" l
throttle a 50mbit; hold web SetUp; hold web BeforePause
decant vm migrate web --to b >"$W/outcome" 2>&1 & move=$!
held web SetUp
[ "$CONTROL" ] || : >"$base"
release web SetUp
# If the move's watch began before the base was cut short, the move may have failed by now.
await 120 eval "[ -e '$DECANT_HOLDS/web.BeforePause.reached' ] || ! kill -0 $move" || fail "the move stands still"
if [ "$CONTROL" ]; then touch "$base"; else cat "$W/base" >"$base"; fi
before=$(ask a web c); [[ $before = "wrong 0 "* ]] || fail "the guest on a: $before"
release web BeforePause; wait $move; tail -n 2 "$W/outcome"
if ! runs b web; then
    [ -z "$CONTROL" ] || bug "a touch has failed the move"
    { await 30 runs a web && grep -q 'another process' "$W/outcome"; } || fail "the move"
    fine "the move failed, and the guest stays"
fi
after=$(ask b web c); echo "on a: $before"; echo "on b: $after"
[[ $after = "wrong 0 "* ]] || bug "the guest reads zeros in sectors that had its base's data"
fine "every sector is right"
