#!/bin/bash
# Nova deletes a suspended server's RAM if its resume is refused. So its host is not drained, though the controller cannot ask Nova.
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/night.sh"
boot a server "" "<metadata><nova:instance xmlns:nova='http://openstack.org/xmlns/libvirt/nova/1.1'/></metadata>"
boot a plain
for it in server plain; do v a managedsave $it >/dev/null || fail "$it is not saved"; done
fleet a b
decant host drain a --timeout 60s >"$W/said" 2>&1 && bug "the host was drained"
grep 'openstack server resume' "$W/said" || fail "it is blocked for another cause: $(<"$W/said")"
decant host drain a --dry-run && bug "the dry run promises the drain"
v a managedsave-remove server >/dev/null
decant host drain a --wait-blocked --timeout 60s || bug "a saved domain that is no cloud's blocks the drain"
fine "only Nova's suspended server blocked the drain"
