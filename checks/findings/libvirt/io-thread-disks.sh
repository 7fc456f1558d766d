#!/bin/bash
# io-thread-disks.sh local|local-scsi|network: under QEMU 7.2, which aborts when an NBD client leaves a disk that an I/O thread serves, moves a guest
# with such disks. It must move and keep its data, but for a local disk on a SCSI controller, whose move must be refused.
# shellcheck disable=SC1091
export SUITE=bookworm TRUST=1
. "$(dirname "$0")/lib/hosts.sh"; . "$LIB/nbd.sh"
TABLE=$UNIQUE; host a; host b
controller="<controller type='scsi' model='virtio-scsi'><driver iothread='1'/></controller>"
if [ "$1" != network ]; then
    first=$(disk /var/lib/libvirt/images/first | sed "s|</disk>|<address type='pci' slot='16'/>&|")
    # A disk that holds less than 1 MiB is not worth a copy ahead.
    on a qemu-io -c 'write -q -P 0 0 2M' /var/lib/libvirt/images/first || fail "qemu-io"
    second=; [ "$1" = local ] || second=$(disk /var/lib/libvirt/images/second sda)
else
    exports 10.9.0.1 first second; first=$(nbd_disk vda first); second=$(nbd_disk sda second)
fi
second=${second/\'virtio\'/\'scsi\'}
MACHINE=pc-i440fx-7.2 FILL="D 16" boot a web "${first/cache=/iothread=\'1\' cache=}$second$controller" "<iothreads>1</iothreads>"
fleet a b; has_its_disk a web
if [ "$1" = local-scsi ]; then
    migrate web b; has_its_disk a web
    grep -q 'sda.*I/O thread' "$W/outcome" || bug "the move of a disk on that controller was not refused"
    fine "it is refused"
elif [ "$1" = local ]; then
    await 60 listed web || fail "web is not listed"
    await 60 decant host drain a --dry-run || fail "web has no destination"
    decant host drain a --prepare 2>&1 | tee "$W/outcome"; has_its_disk a web
    grep -q 'vda has an I/O thread' "$W/outcome" || bug "nothing says why it is not copied ahead"
fi
migrate web b; has_its_disk b web
fine "it moves"
