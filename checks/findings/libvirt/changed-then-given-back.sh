#!/bin/bash
# changed-then-given-back.sh [own]: a snapshot gets in on the destination just after Finish, its QEMU dies, and the guest goes back to its source. The
# destination must be left with no definition that a second copy could start from, or with the one of its own that it had.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/relay.sock'" host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
device=$(disk /srv/vms/web.qcow2); boot a web "$device"
[ "$1" != own ] || define b web "$device" "<title>old</title>"
definition() { v b dumpxml web 2>/dev/null; }
before=$(definition); fleet a b
printf '%s\n' "306: true" "212: nsenter -t ${INIT[b]} -m -n -u virsh -q snapshot-create-as web top --disk-only; kill -9 \$(cat $W/b/run/libvirt/qemu/web.pid)" >"$W/steps"
migrate web b
if ! await 60 runs a web || [ ! -e "$W/shared/web.top" ]; then fail "it was not given back after a snapshot"; fi
# shellcheck disable=SC2317,SC2329 # `await` calls it.
is_as_before() { [ "$(definition)" = "$before" ]; }
await 30 is_as_before || bug "b keeps a definition that names the overlay"
fine "b is as it was"
