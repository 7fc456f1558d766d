#!/bin/bash
# false-brownout.sh [control]: an idle domain with 150 checkpoints moves. It has all its pages at once, so its brownout must be short. The control has none.
# shellcheck source=lib/load.sh
. "$(dirname "$0")/lib/load.sh"
count=150; [ "$1" != control ] || count=0
host a; host b; on a qemu-img create -q -f qcow2 /srv/vms/web 16M
load a web "8 0 0 0 0 0" "$(slot16 /srv/vms/web)"
seq -f 'checkpoint-create-as web nightly-%g' $count | on a virsh -q >/dev/null
fleet a b; await 60 listed web || fail "web is not listed"
{ decant vm migrate web --to b --no-wait >/dev/null && await 60 runs b web; } || fail "the move"
# The guest reads all that it has filled, and so cannot lack a page afterwards.
began=$(now); intact b web || fail "its scan"; scanned=$(($(now) - began))
decant migration watch web 2>&1 | tail -n 1; decant migration show web | grep -E '^(brownout|goal missed|fault latency)' | tee "$W/said"
said=$(awk '$1 == "brownout" { print int($2 * ($3 ~ /^s/ ? 1000 : $3 ~ /^ms/ ? 1 : $3 ~ /^min/ ? 60000 : 0)) }' "$W/said")
((said <= scanned + 1500)) || bug "the guest had read all its memory after $scanned ms, and its brownout is given as $said ms"
fine "its brownout is given as ${said:-0} ms"
