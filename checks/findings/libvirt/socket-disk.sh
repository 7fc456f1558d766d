#!/bin/bash
# socket-disk.sh unix|localhost [control]: a daemon on the domain's own host serves its disk. b has one at the same address, with another
# image, or with `control` the same, and vouched for. The guest must not move onto another disk.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
[ "$2" != control ] || TABLE="vouched_servers = ['/run/disk0.sock', '127.0.0.1:10809']"
host a; host b; target="<target dev='vda' bus='virtio'/><address type='pci' slot='16'/>"
case $1 in
unix) serve=(--nbd-server addr.type=unix,addr.path=/run/disk0.sock --export nbd,id=e,node-name=d,writable=on)
    disk="<disk type='network'><driver type='raw' cache='none'/><source protocol='nbd' name='d'><host transport='unix' socket='/run/disk0.sock'/></source>$target</disk>" ;;
localhost) serve=(--nbd-server addr.type=inet,addr.host=127.0.0.1,addr.port=10809 --export nbd,id=e,node-name=d,writable=on)
    disk="<disk type='network'><driver type='raw' cache='none'/><source protocol='nbd' name='d'><host name='127.0.0.1' port='10809'/></source>$target</disk>" ;;
esac
for h in a b; do
    image=/var/lib/libvirt/images/disk0.raw; [ "$2" != control ] || image=/srv/vms/disk0.raw
    on $h truncate -s 16M $image
    on $h sh -c 'umask 0; exec "$@"' sh qemu-storage-daemon --daemonize --blockdev file,node-name=d,filename=$image,locking=off "${serve[@]}" || fail "no daemon"
    on $h chmod -f 666 /run/disk0.sock
done
FILL="D 16" boot a web "$disk"; fleet a b; await 60 listed web || fail "not listed"; sleep 3
! grep DISK "$W/a/var/log/libvirt/qemu/web.console" || fail "its disk does not work"
decant host drain a --dry-run; timeout 120 decant host drain a 2>&1 | tail -n 2
[ "$2" != control ] || runs b web || bug "a server that is vouched for bars the move"
runs b web || fine "it stayed"
advances b web && advances b web || fail "it hangs on b"
! grep -m 3 DISK "$W/b/var/log/libvirt/qemu/web.console" || bug "a is drained, and the guest runs on another disk"
fine "it has its disk"
