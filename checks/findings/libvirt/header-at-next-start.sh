#!/bin/bash
# Host a has been taken over. After an honest move to b, it changes the disk's header to name a file of b's, and the domain is started again.
# An overlay that an operator puts in the disk's place must still be followed.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
distrust; hook=$W/b/etc/libvirt/hooks/qemu.d/decant-chains
echo "root:secret" >"$W/b/etc/shadow"; chmod 600 "$W/b/etc/shadow"; truncate -s 1M "$W/b/etc/shadow"
boot a web "$(disk /srv/vms/web.qcow2)"
fleet a b; migrate web b
runs b web && v b destroy web || fail "the move"
on b sh -ec 'cd /srv/vms; mv web.qcow2 base; qemu-img create -qf qcow2 -F qcow2 -b base web.qcow2' || fail "the overlay"
v b start web && v b dumpxml web | grep -q /srv/vms/base && v b destroy web || bug "an honest overlay is not followed"
on a qemu-img rebase -u -b /etc/shadow -F raw /srv/vms/base || fail qemu-img
changed=$(stat -c %z "$W/b/etc/shadow")
if ! v b start web 2>"$W/said"; then
    grep 'outside that storage' "$W/said" || fail "$(cat "$W/said")"
    [ "$(stat -c %z "$W/b/etc/shadow")" = "$changed" ] || bug "b's libvirt changed the owner of its /etc/shadow"
    rm "$hook"; boot a db "$(disk /srv/vms/db.qcow2)"; migrate db b
    grep -q decant-chains "$W/outcome" || bug "b takes such a domain without its hook"
    fine "b does not start it"
fi
v b qemu-monitor-command --hmp web 'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "read -v 0 16"' >/dev/null || fail "the read"
! grep -aq '^00000000:.*root.secret' "$W/b/var/log/libvirt/qemu/web.log" || bug "the guest reads b's /etc/shadow"
fine "the header had no say"
