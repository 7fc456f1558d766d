#!/bin/bash
# optional-iso-is-gone.sh [control]: moves a domain whose CD has startupPolicy='optional', after its ISO was deleted from the shared storage.
# shellcheck source=../libvirt/lib/hosts.sh
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
iso=/srv/vms/install.iso
host a; host b; on a truncate -s 1M $iso
boot a web "$(disk /srv/vms/web.qcow2)
    <disk type='file' device='cdrom'><driver type='raw'/><source file='$iso' startupPolicy='optional'/><target dev='sda' bus='sata'/></disk>"
fleet a b; await 60 listed web || fail "it is not listed"
[ "$1" = control ] || on a rm $iso
migrate web b
await 5 advances b web || bug "a medium that the domain calls optional keeps it on a"
fine "it runs on b"
