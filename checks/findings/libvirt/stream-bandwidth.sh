#!/bin/bash
# QEMU's stream must keep to --bandwidth, and the move must show the connections that it really has.
# With `host`, the limit is the host's `bandwidth`.
export SUITE=trixie-backports # An older QEMU gets only one connection.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; limit=(--bandwidth 100mbit)
[ "$1" != host ] || { sed -i '1i bandwidth = "100mbit"' "$W/a/agent.toml"; limit=(); }
FILL=100 boot a web "" "$BY_LIBVIRT"; fleet a b; await 60 listed web || fail "web is not listed"
began=$SECONDS
decant vm migrate web --to b "${limit[@]}" --no-wait || fail "the order"
await 60 eval 'v a domjobinfo web | grep -q "Data processed: *[1-9][0-9].* MiB"' || fail "no precopy"
real=$(on a ss -Hx state established | grep -c decant-ram)
# With multifd, the first connection carries no page.
[ "$real" -le 1 ] || real=$((real - 1))
await 120 phase completed || fail "the move does not end"
# At that rate 100 MiB take 8.4 s. A busy machine can only make it longer.
[ $((SECONDS - began)) -ge 7 ] || bug "it has sent 100 MiB in $((SECONDS - began)) s"
shown=$(decant migration show web | awk '/^streams/ { print $2 + 0 }')
[ "$shown" = "$real" ] || bug "it shows $shown streams, and QEMU had $real"
fine "it has kept to its bandwidth"
