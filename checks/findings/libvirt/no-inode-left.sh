#!/bin/bash
# no-inode-left.sh [control]: the file system of the source's /etc and /var has free blocks, and no free inode. Its guest, whose disk is shared, must move.
# shellcheck source=lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
{ mkdir -p "$W"/{root,a/etc,a/var} && mkfs.ext4 -q -m 0 -N 1024 "$W/root.img" 128M && mount -no loop "$W/root.img" "$W/root"; } || fail ext4
for it in etc var; do mkdir "$W/root/$it"; mount -n --bind "$W/root/$it" "$W/a/$it"; done
host a; host b
boot a web "$(disk /srv/vms/web.qcow2)"; fleet a b; await 60 listed web || fail "web is not listed"
await 60 test -s "$W/a/var/lib/libvirt/decant-reserve" || fail "no reserve"
[ "$1" = control ] || (cd "$W/root" && seq 1024 | xargs touch 2>/dev/null)
migrate web b
await 5 advances b web || bug "the guest cannot leave a host with no inode left"
fine "it runs on b"
