#!/bin/bash
# written-unannounced.sh HOW: once a move has copied the start of a raw disk, another process writes there, in one of lib/write.py's ways.
# The move must fail, or take the write along.
export TRUST=1
[[ $1 != *device* ]] || export TABLE="devices = ['/var/lib/libvirt/images/web.raw']" TYPE=block
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b; disk=$W/a$IMAGES/web.raw
if [ "$TYPE" ]; then
    head -c 32M /dev/urandom >"$W/a.lv"; truncate -s 32M "$W/b.lv"
    for h in a b; do block_device $h "$IMAGES/web.raw" "$W/$h.lv"; done
else head -c 32M /dev/urandom >"$disk"; fi
boot a web "$(drive 0 raw "$IMAGES/web.raw" "cache='none'")"; ask a web "w 0 0 1024 17" "f 0"
coproc python3 "$HERE/write.py" "$1" "$disk"
read -r <&"${COPROC[0]}" || fail "the writer"
fleet a b; await 60 listed web || fail "web is not listed"
hold web BeforePause
decant vm migrate web --to b >"$W/outcome" 2>&1 & move=$!
is_held_or_over() { [ -e "$DECANT_HOLDS/web.BeforePause.reached" ] || ! kill -0 $move 2>/dev/null; }
await 120 is_held_or_over || fail "the move does not get to its pause"
echo >&"${COPROC[1]}"; read -r <&"${COPROC[0]}" || fail "the write"
[ "$(ask a web "s 0 0 1024")" = 0+1024=187 ] || fail "the guest does not see the write"
release web BeforePause; wait $move
if ! runs b web; then
    { await 30 runs a web && grep -q 'another process' "$W/outcome"; } || fail "the move: $(cat "$W/outcome")"
    fine "the move failed, and the guest stays"
fi
[ "$(ask b web "s 0 0 1024")" = 0+1024=187 ] || bug "the guest reads the data from before the write again"
fine "the guest reads the same"
