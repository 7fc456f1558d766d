#!/bin/bash
# full-memory.sh pause|slow|largest [control]: a guest has once filled its video memory, and is idle. With `control` it has left that blank.
#   pause    64 MiB at 500 Mbit/s, with `--postcopy never --max-downtime 400ms`. It must not pause for over twice that.
#   slow     128 MiB at 100 Mbit/s. It must move, unless the dry run refuses it.
#   largest  The same with 256 MiB, which is the most that the engine is said to carry, and no limit on the link.
# shellcheck source=../libvirt/lib/load.sh
. "$(dirname "$0")/../libvirt/lib/load.sh"
case $1 in pause) vram=64 rate=500mbit ;; slow) vram=128 rate=100mbit ;; largest) vram=256 rate= ;; *) fail "say pause, slow or largest" ;; esac
filled=$vram; [ "$2" != control ] || filled=0
host a; host b; load a web "8 0 0 0 0 0 $filled" "<video><model type='vga' vram='$((vram * 1024))'/></video>"
fleet a b; await 60 listed web || fail "web is not listed"; [ -z "$rate" ] || throttle a "$rate"
if [ "$1" = pause ]; then
    decant vm migrate web --to b --postcopy never --max-downtime 400ms >"$W/outcome" 2>&1 || fail "no move: $(tail -n 1 "$W/outcome")"
    decant migration show web | grep -E '^(sent|switchover|downtime)'
    ms=$(decant --json migration show web | jq '.stats.downtime_us / 1000 | floor')
    ((ms <= 800)) || bug "an idle guest was paused for $ms ms, with a limit of 400"
    fine "the guest was paused for $ms ms"
fi
decant host drain a --dry-run || fine "the dry run refuses it"
decant host drain a --wait-blocked --timeout 45s >"$W/drain" 2>&1 && intact b web && fine "it has moved"
bug "the dry run passes, and the host does not drain: $(grep -m 1 -o 'the migration failed.*' "$W/a-agent.log" | cut -c-250)"
