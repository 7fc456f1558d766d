#!/bin/bash
# base-of-whole-copy.sh header|server: a move through the proxy copies web's disk whole. On b, the copy must not get
# another disk for its backing file, which a later commit would overwrite.
#   header  b has a file at the copy's place already, whose header names db's disk
#   server  web's XML lists a base that a daemon on its own host serves. b's daemon at that address serves db's disk
. "$(dirname "$0")/lib/hosts.sh"
TABLE=$PROXY; host a; host b; file=/var/lib/libvirt/images/web.qcow2; base=/var/lib/libvirt/images/disk0.raw
for h in a b; do on $h sh -c "truncate -s 16M $base; chmod 666 $base"; done
on b qemu-io -f raw -c 'write -P 9 0 1M' $base >/dev/null || fail qemu-io; before=$(md5sum <"$W/b$base")
define b db "<disk type='file'><driver type='raw'/><source file='$base'/><target dev='vda' bus='virtio'/></disk>"
disk=$(disk $file); on a qemu-io -c 'write -P 7 0 1M' $file >/dev/null || fail qemu-io
case $1 in
header) on b qemu-img create -q -f qcow2 -F raw -b $base $file || fail qemu-img ;;
server)
    HOST=b disk $file >/dev/null
    for h in a b; do
        on $h qemu-storage-daemon --daemonize --blockdev file,node-name=d,filename=$base,locking=off \
            --nbd-server addr.type=inet,addr.host=127.0.0.1,addr.port=10809 --export nbd,id=e,node-name=d,writable=on || fail "no daemon"
    done
    below="<backingStore type='network'><format type='raw'/><source protocol='nbd' name='d'><host name='127.0.0.1' port='10809'/></source><backingStore/></backingStore>"
    disk=${disk/<target/$below<target} ;;
esac
boot a web "$disk"
by_proxy web --copy-storage-all
runs b web || { grep -Eq 'its disks cannot go there|vouched_servers' "$W/outcome" && fine "it stayed"; fail "it stayed for another reason"; }
! v b dumpxml web | grep -q '<backingStore type' || v b blockcommit web vda --active --pivot --wait >/dev/null || fail "the commit"
[ "$(md5sum <"$W/b$base")" = "$before" ] || bug "web was given db's disk as its backing file, and has overwritten it"
fine "db has its disk"
