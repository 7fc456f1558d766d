#!/bin/bash
# `virsh start` on the source, between the end of its QEMU and its agent's next look at the definition.
# With `fallback`, the domain has left by libvirt's own migration.
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = \"$W/relay.sock\"" host a; host b
printf '%s\n' "307: true" "151: nsenter -t ${INIT[a]} -m -n -u virsh -q start web && touch $W/started" >"$W/steps"
python3 "$LIB/relay.py" "$W/relay.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
boot a web "" "${1:+$BY_LIBVIRT}"; fleet a b; await 60 listed web || fail "web is not listed"
decant vm migrate web --to b --no-wait >/dev/null 2>&1
await 120 test ! -s "$W/steps" && runs b web || fail "it did not move"
[ ! -e "$W/started" ] || bug "the domain was booted again on a"
fine "the definition went with the QEMU"
