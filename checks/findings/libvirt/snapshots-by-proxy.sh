#!/bin/bash
# A local disk has an internal snapshot, and a caller of the proxy asks for a copy of that disk. No copy would have the snapshot.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
TABLE=$PROXY; host a; host b; file=/var/lib/libvirt/images/web.qcow2
devices=$(disk $file); HOST=b disk $file >/dev/null; on a qemu-img snapshot -c monday $file || fail qemu-img
boot a web "$devices"; by_proxy web --copy-storage-all
runs a web || bug "the guest has left its snapshot behind"
grep -q 'internal snapshots' "$W/outcome" || fail "it stayed for another reason"
fine "the move was refused"
