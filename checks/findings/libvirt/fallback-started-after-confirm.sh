#!/bin/bash
# The reply to Finish is lost, so the source's copy is held, and then discarded. `virsh start` comes there just after its QEMU has ended.
FALLBACK_URI='qemu+tcp://{host}:16510/system'
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = '$W/relay.sock'" host a; host b
printf '%s\n' "307: true" "212: nsenter -t ${INIT[a]} -m -n -u virsh -q start web && touch $W/started" >"$W/steps"
python3 "$LIB/relay.py" "$W/relay.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
nsenter -t "${INIT[b]}" -n python3 "$LIB/relay.py" 10.9.0.3:16510 127.0.0.1:16509 drop 306 "$W/struck" &
boot a web "" "$BY_LIBVIRT"
fleet a b; await 60 listed web && decant vm migrate web --to b --no-wait || fail "the order"
await 120 test ! -s "$W/steps" && await 60 runs b web || fail "the held copy was not discarded"
[ ! -e "$W/started" ] || bug "the domain was booted again on a"
fine "the definition went with the QEMU"
