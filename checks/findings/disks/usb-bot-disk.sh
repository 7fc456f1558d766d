#!/bin/bash
# usb-bot-disk.sh [control]: under libvirt 12.8, moves a domain with a local USB disk of the model `usb-bot`. The control has `usb-storage`.
export SUITE=forky TRUST=1 MACHINE=q35
# shellcheck source=../libvirt/lib/hosts.sh
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
model=usb-bot; [ "$1" != control ] || model=usb-storage
host a; host b; stick=/var/lib/libvirt/images/stick.qcow2; on a qemu-img create -q -f qcow2 $stick 16M
boot a vm "<controller type='usb' model='qemu-xhci'/>
    <disk type='file' model='$model'><driver type='qcow2'/><source file='$stick'/><target dev='sda' bus='usb'/></disk>"
fleet a b; migrate vm b
runs b vm && fine "it has moved"
grep -q "shows no size" "$W/outcome" || fail "it failed for another reason"
bug "decant does not find the disk in its QEMU, so the domain blocks every drain"
