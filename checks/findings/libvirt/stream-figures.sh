#!/bin/bash
# stream-figures.sh SUITE: a move by QEMU's stream shows the connections that QEMU has, and one downtime, which is no less than libvirt's.
export SUITE=$1
export TRUST=1
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; FILL=100 boot a web "" "$BY_LIBVIRT"; fleet a b; await 30 listed web || fail "web is not listed"
throttle a 100mbit
decant vm migrate web --to b --streams 16 --postcopy force --no-wait
await 60 eval 'v a domjobinfo web | grep -q "Data processed: *[1-9][0-9].* MiB"' || fail "no precopy"
real=$(on a ss -Hx state established | grep -c decant-ram)
# With multifd, the first connection carries no page.
[ "$real" -le 1 ] || real=$((real - 1))
decant migration watch web 2>&1 | tee "$W/watched" | tail -n 1
runs b web || fail "it has not moved"
shown=$(decant migration show web | awk '/^streams/ { print $2 + 0 }')
[ "$shown" = "$real" ] || bug "it shows $shown streams, and QEMU had $real"
! grep -q postcopy-active "$W/watched" || bug "it showed a postcopy"
downtime_us() { grep -Eo '"downtime_us": *[0-9]+' | tr -dc 0-9; }
ours=$(decant migration show web --json | downtime_us) libvirts=$(v b domjobinfo web --completed | awk '/^Downtime w.o network/ { print $4 }')
echo "its downtime is $ours us, and libvirt's $libvirts ms"
[ -n "$libvirts" ] || fail "libvirt has no downtime"
[ "${ours:-0}" -ge $((libvirts * 1000)) ] || bug "its downtime is too short"
[ "$(decant migration list --json | downtime_us)" = "$ours" ] || bug "the list has another downtime"
fine "the figures agree"
