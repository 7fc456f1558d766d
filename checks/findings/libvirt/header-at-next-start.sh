#!/bin/bash
# Host a has been taken over. After an honest move to b, it changes the disk's header to name a file of b's, and the domain is started again.
# With `virsh`, no agent runs, and that makes the move.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
on b mount -n -o remount,bind,nosymfollow,nodev /srv/vms || fail "mount"
echo "root:secret" >"$W/b/etc/shadow"; chmod 600 "$W/b/etc/shadow"; truncate -s 1M "$W/b/etc/shadow"
boot a web "$(disk /srv/vms/web.qcow2)"
if [ "$1" = virsh ]; then v a migrate --live --p2p --persistent web qemu+tcp://b/system; else fleet a b; migrate web b; fi
runs b web && v b destroy web || fail "the move"
on a qemu-img rebase -u -b /etc/shadow -F raw /srv/vms/web.qcow2 || fail qemu-img
v b start web || fine "b does not start it"
v b qemu-monitor-command --hmp web 'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "read -v 0 16"' >/dev/null || fail "the read"
! grep -aq '^00000000:.*root.secret' "$W/b/var/log/libvirt/qemu/web.log" || bug "the guest reads b's /etc/shadow"
fine "the header had no say"
