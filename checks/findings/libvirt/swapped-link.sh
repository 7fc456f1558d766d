#!/bin/bash
# swapped-link.sh header|link [nosymfollow]
# Host a has been taken over. It offers an honest domain, and changes the disk on the shared storage after b's agent has
# checked it, just before b's libvirt opens it. With `link` alone, b's mount of that storage follows links, so b must refuse the domain.
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = \"$W/relay.sock\"" host b
distrust
[ "$*" != link ] || on b sh -ec "umount -n /srv/vms; mount -n --bind $W/shared /srv/vms" || fail "mount"
echo "root:secret" >"$W/b/etc/shadow"; chmod 600 "$W/b/etc/shadow"; truncate -s 1M "$W/b/etc/shadow"
on a truncate -s 1M /srv/vms/web.raw
boot a web "$(disk /srv/vms/web.qcow2)<disk type='file'><driver type='raw' cache='none'/><source file='/srv/vms/web.raw'/><target dev='vdb' bus='virtio'/></disk>"
case $1 in
header)
    on a qemu-img create -q -f qcow2 -u -b /etc/shadow -F raw /srv/vms/evil 16M || fail qemu-img
    swap="dd if=$W/shared/evil of=$W/shared/web.qcow2 bs=4k count=1 conv=notrunc status=none" ;;
link) swap="ln -sf /etc/shadow $W/shared/web.raw" ;;
*) fail "which?" ;;
esac
python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" run 303 "$W/armed" "$swap" &
fleet a b; await 60 listed web || fail "web is not listed"
changed=$(stat -c %z "$W/b/etc/shadow"); touch "$W/armed"
timeout 120 decant vm migrate web --to b 2>&1 | tee "$W/outcome" | tail -n 4
[ ! -e "$W/armed" ] || { [ "$*" = link ] && grep -q nosymfollow "$W/outcome"; } || fail "the move did not get as far as Prepare"
! runs b web || bug "the guest runs on b, with a disk that was changed after its check"
[ "$(stat -c %z "$W/b/etc/shadow")" = "$changed" ] || bug "b's libvirt changed the owner of its /etc/shadow"
[ "$*" != link ] || decant vm migrate web --to b --dry-run 2>&1 | grep -q nosymfollow || bug "a dry run does not show the refusal"
fine "b is unharmed"
