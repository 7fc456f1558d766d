#!/bin/bash
# Which places a local disk is copied into. No fault.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
file=/var/lib/libvirt/images/web.qcow2
device=$(disk $file); on a qemu-io -c 'write -P 0x61 0 1M' $file >/dev/null || fail qemu-io
boot a web "$device"
fleet a b
holds() { on "$1" qemu-io -r -U -c "read -P $2 0 1M" $file >"$W/read" && ! grep -q 'verification failed' "$W/read"; }
move() { migrate web "$1"; runs "$1" web; }
fresh() { on b rm -f $file; on b qemu-img create -q -f qcow2 $file 16M || fail qemu-img; }

fresh; on b qemu-io -c 'write -P 0xab 0 1M' $file >/dev/null
! move b && holds b 0xab || bug "data that no domain names was overwritten"
on b sh -c "qemu-img snapshot -c kept $file && qemu-io -c 'write -z 0 1M' $file" >/dev/null || fail snapshot
! move b || bug "an image with a snapshot was overwritten"
fresh; on b ln -s $file /var/lib/libvirt/images/link
define b archive "${device/web.qcow2/link}"
! move b || bug "the blank disk of another domain was overwritten"
v b undefine archive >/dev/null; on b rm $file
move b && holds b 0x61 || bug "the disk was not copied where there was no file"
move a && holds a 0x61 || bug "the domain cannot come back to the file that it left"
fine "only places that hold nobody else's data were used"
