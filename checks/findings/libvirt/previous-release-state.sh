#!/bin/bash
# previous-release-state.sh: b has release 0.3.0. A guest's UEFI variables leave a for good as it moves there.
# Its network disk is proven on that way, and refused on the way back, since b sends no proof.
export TRUST=1
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
# shellcheck source=checks/findings/libvirt/lib/nbd.sh
. "$LIB/nbd.sh"
host a; host b; use_release_0_3 b; truncate -s 256K "$W/shared/vars.fd"; exports 10.9.0.1 web
OS="<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/srv/vms/vars.fd'/>" \
    FILL="D 16" boot a web "$(nbd_disk vda web)"
has_variables() { find "$W/$1/var/lib/libvirt" -type f -name 'web_VARS*' | grep -q .; }
has_variables a || fail "it has no variables"
fleet a b; migrate web b; has_its_disk b web
await 30 eval "! has_variables a" || bug "the source keeps its variables"
has_variables b || bug "the destination lacks its variables"
migrate web a
grep -q 'upgrade decant on the source' "$W/outcome" || bug "a disk with no proof is not refused"
has_its_disk b web
fine "both ways are safe"
