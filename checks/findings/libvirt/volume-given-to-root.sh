#!/bin/bash
# A domain's disk is a volume of a pool on storage that libvirt does not know for shared. After a move it must still belong to QEMU's user.
export SUITE=bookworm
export TRUST=1
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
for h in a b; do
    host $h; end "${LIBVIRTD[$h]}"; sed -i /^shared_filesystems/d "$W/$h/etc/libvirt/qemu.conf"; start_libvirtd $h
done
devices=$(disk /srv/vms/web | sed "s|disk type='file'|disk type='volume'|; s|file='[^']*'|pool='vms' volume='web'|")
for h in a b; do v $h pool-create-as vms dir --target /srv/vms >/dev/null || fail "the pool"; done
MACHINE=pc-q35-7.2 boot a web "$devices"; fleet a b; migrate web b
runs b web || fail "it has not moved"
await 60 test ! -e "$W/a/run/libvirt/qemu/web.xml" || fail "a keeps its copy"
await 60 sh -c "stat -c %u $W/shared/web | grep -qx 64055" || bug "the running guest's disk belongs to root"
fine "the guest has its disk"
