#!/bin/bash
# network-disk-faults.sh cut|reset|hang [by-stream]: a fault comes in precopy. With `cut`, one of the destination's connections to an NBD server
# goes silent, and with `reset` it is closed. With `hang`, the server of an idle disk stops. The guest must stay and work, and move once that is over.
# shellcheck disable=SC1091
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"; . "$LIB/nbd.sh"
host a; host b; ip addr add 10.9.0.9/24 dev lan; exports 10.9.0.1 one two; exports 10.9.0.9 idle
FILL="D 16" boot a web "$(nbd_disk vda one; nbd_disk vdb two; nbd_disk vdc idle 10.9.0.9)"
v a qemu-monitor-command --hmp web 'qemu-io -d /machine/peripheral/virtio-disk2/virtio-backend "write 0 4k"' >/dev/null
fleet a b; await 60 listed web || fail "web is not listed"
# Only what goes to b is slowed.
to_b() { on a tc class replace dev eth0 parent 1: classid 1:1 htb rate "$1" quantum 60000 || fail tc; }
on a tc qdisc replace dev eth0 root handle 1: htb || fail tc; to_b 2mbit
on a tc filter add dev eth0 parent 1: protocol ip u32 match ip dst 10.9.0.3 flowid 1:1 || fail tc
timeout 120 decant vm migrate web --to b >"$W/outcome" 2>&1 & move=$!; await 60 phase active || fail "no precopy"
port=$(on b ss -Htn dst 10.9.0.1:10809 | awk 'NR == 1 { sub(/.*:/, "", $4); print $4 }')
words="does not answer"
case $1 in
cut) on b nft "add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c tcp sport 10809 tcp dport $port drop" || fail nft; sleep 2 ;;
reset) ss -HKtn src 10.9.0.1:10809 dst "10.9.0.3:$port" | grep -q . || fail "ss -K"; words="not connected" ;;
hang) kill -STOP "$SERVER"; sleep 4 ;;
esac
runs a web || fail "the precopy was over too soon"
to_b 1gbit; wait $move; tail -n 3 "$W/outcome"
grep -q "$words" "$W/outcome" || bug "the move was not stopped for its storage"
has_its_disk a web
kill -CONT "$SERVER"; on b nft flush ruleset
await 60 decant vm migrate web --to b; has_its_disk b web
fine "the guest stayed until its storage was sound"
