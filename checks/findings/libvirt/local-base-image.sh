#!/bin/bash
# Each host has its own base image and ISO. The domain moves only if all their bytes are the same. No fault.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
images=/var/lib/libvirt/images
fetch() { for file in base.raw cd.iso; do head -c 16M /dev/zero | tr '\0' x >"$W/$1$images/$file"; done; }
fetch a; device=$(disk /srv/vms/web.qcow2)
on a qemu-img create -q -f qcow2 -F raw -b $images/base.raw /srv/vms/web.qcow2
boot a web "$device<disk type='file' device='cdrom'><source file='$images/cd.iso'/><target dev='sda' bus='sata'/></disk>"
fleet a b
move() { migrate web b; runs b web; }
for odd in base.raw cd.iso; do
    fetch b; printf y | dd of="$W/b$images/$odd" bs=1M seek=9 conv=notrunc status=none
    ! move || bug "the guest was moved onto another $odd"
done
fetch b; move || bug "the guest does not move, though the files are the same"
fine "it moved once the files were the same"
