#!/bin/bash
# unwritable-definition.sh early|late: b's agent can write in /etc/libvirt/qemu, and its libvirtd cannot, as under a wrong SELinux label.
#   early   from the start
#   late    once the waiting QEMU has started
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/hosts.sh"
deny='mount -n --bind -o ro /etc/libvirt/qemu /etc/libvirt/qemu'
case $1 in
early) at_start=$deny at_hook=true ;;
late) at_start=true at_hook=$deny ;;
*) fail "which?" ;;
esac
mkdir -p "$W"/b/etc/libvirt/{qemu,hooks}
printf '%s\n' '#!/bin/sh' "[ \$2 != started ] || $at_hook" >"$W/b/etc/libvirt/hooks/qemu"; chmod 755 "$W/b/etc/libvirt/hooks/qemu"
host a
start_libvirtd() {
    on b mount -n --make-rshared /
    daemon b libvirtd unshare -m --propagation slave sh -ec "$at_start; exec libvirtd --listen"
    await 60 v b list || fail "libvirtd on b"
}
host b
boot a web "$(disk /srv/vms/web.qcow2)"
fleet a b; migrate web b
runs a web || runs b web || bug "libvirt has forgotten the guest"
grep -q 'Read-only file system' "$W/outcome" || bug "the cause is not named"
await 60 advances a web || bug "the guest does not run on a"
v a list --all --persistent --name | grep -qx web || bug "a has lost the definition"
await 60 eval '! v b list --all --name | grep .' || bug "a probe or a definition is left on b"
fine "it runs on a, and a has its definition"
