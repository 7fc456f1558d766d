#!/bin/bash
# After an honest move to b, a shared qcow2 header comes to name a data file of b's, once libvirt has read it and before QEMU does.
# A site's hook, which runs after decant's, orders that.
. "$(dirname "$0")/lib/hosts.sh"
mkdir -p "$W/b/etc/libvirt/hooks/qemu.d"
printf '%s\n' '#!/bin/sh' "[ \$2 != start ] || [ ! -e /srv/vms/new ] || cat /srv/vms/new >/srv/vms/web.qcow2" >"$W/b/etc/libvirt/hooks/qemu.d/site"
chmod +x "$W/b/etc/libvirt/hooks/qemu.d/site"
host a; host b; distrust
boot a web "$(disk /srv/vms/web.qcow2)"
fleet a b; migrate web b
runs b web || fail "the move"
v b destroy web || fail "virsh destroy"
own=/var/lib/libvirt/images/neighbour.raw
on b sh -ec "qemu-img create -qf qcow2 -o data_file=$own,data_file_raw=on /srv/vms/new 1M; printf neighbour 1<>$own; chmod 666 $own" || fail qemu-img
v b start web || fine "b does not start it"
v b qemu-monitor-command --hmp web 'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "read -v 0 16"' >/dev/null || fail "the read"
await 60 grep -aq '^00000000:' "$W/b/var/log/libvirt/qemu/web.log" || fail "the read shows nothing"
! grep -aq '^00000000:.*neighbour' "$W/b/var/log/libvirt/qemu/web.log" || bug "the guest reads a file of b's"
fine "the header had no say"
