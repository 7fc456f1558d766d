#!/bin/bash
# slow-begin.sh: once b's QEMU waits, a's libvirtd takes 15 s to begin the migration. Only the last release begins so late.
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/hosts.sh"
mkdir -p "$W/b/etc/libvirt/hooks"
printf '%s\n' '#!/bin/sh' "[ \$2 != started ] || touch $W/armed" >"$W/b/etc/libvirt/hooks/qemu"; chmod 755 "$W/b/etc/libvirt/hooks/qemu"
TABLE="socket = \"$W/relay.sock\"" host a; host b
python3 "$LIB/relay.py" "$W/relay.sock" "$W/a/run/libvirt/libvirt-sock" run 302 "$W/armed" "sleep 15; touch $W/struck" &
boot a web "$(disk /srv/vms/web.qcow2)"
use_release_0_3 a; fleet a b; migrate web b
await 60 test -e "$W/struck" || fail "Begin was not held up"
runs b web || bug "the destination gave up on a source that was taking its order"
fine "it has moved"
