#!/bin/bash
# A copy ahead is refused, since its destination's disk has filled. The disk is freed, and `--prepare` is ordered again. That must succeed.
# The old refusal races the next try, so one pass proves nothing.
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b; on b mount -n -t tmpfs -o size=256M small "$IMAGES"
on a sh -c "head -c 32M /dev/urandom >$IMAGES/web"; boot a web "$(drive 0 raw "$IMAGES/web")"
fleet a b; await 60 listed web || fail "web is not listed"
{ decant host drain a --prepare --bandwidth 8mbit --no-wait >/dev/null && await 60 on b sh -c "ls $IMAGES/*partial*"; } || fail "no copy ahead"
on b sh -c "cat /dev/zero >$IMAGES/filler" 2>/dev/null
is_refused() { on b sh -c "cat /dev/zero >>$IMAGES/filler"; decant host drain a --prepare --timeout 2s 2>&1 | grep refused; }
await 120 is_refused || fail "it is not refused"; sleep 3
on b rm "$IMAGES/filler"; await 30 decant host drain a --dry-run || fail "the dry run"
prepare a && fine "the new order is carried out"
grep refused "$W/prepared" || fail "it failed for another reason"
await 60 prepare a || fail "the refusal still holds"
bug "the new order repeats the old refusal"
