#!/bin/bash
# defined-shared-disk.sh engine|fallback: only the definition names a disk on the shared storage, and an image that is yet to be made.
# The domain must stay while b has another file at that disk's path, and move once it has the same.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; mkdir "$W/shared/data" "$W/other"; truncate -s 1M "$W/shared/data/disk" "$W/other/disk"
devices=$(disk /srv/vms/web.qcow2); [ "$1" = engine ] || devices+=$(disk /var/lib/libvirt/images/local.qcow2 vdb)
boot a web "$devices" "$([ "$1" = engine ] || echo "$BY_LIBVIRT")"
define a web "$devices<disk type='file'><driver type='raw'/><source file='/srv/vms/data/disk'/><target dev='vdc' bus='virtio'/></disk>
    <disk type='file' device='cdrom'><source file='/srv/vms/later.iso'/><target dev='sda' bus='sata'/></disk>"
on b mount -n --bind "$W/other" /srv/vms/data || fail "mount"
fleet a b; migrate web b
! runs b web || bug "it has moved, and its next start would open another file"
grep -q 'data/disk. is not the file' "$W/outcome" || fail "it stayed for another reason"
on b umount -nl /srv/vms/data; migrate web b
runs b web || bug "it does not move with its own disk either"
fine "it moved only where its disk is"
