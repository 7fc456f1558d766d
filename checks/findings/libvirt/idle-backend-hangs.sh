#!/bin/bash
# idle-backend-hangs.sh: a vhost-user disk's backend stands still while it has no request, and the domain is moved. Its guest must run on.
. "$(dirname "$0")/lib/hosts.sh"
export TABLE="vouched_servers = ['/run/vda']"; host a; host b
for h in b a; do
    daemon $h backend qemu-storage-daemon --blockdev null-co,node-name=disk \
        --export vhost-user-blk,id=disk,node-name=disk,addr.type=unix,addr.path=/run/vda,writable=on; backend=$!
    await 60 on $h chmod 666 /run/vda || fail "no backend"
done
MACHINE=pc-i440fx-10.0 boot a web "<disk type='vhostuser'><driver type='raw' queues='1'/><source type='unix' path='/run/vda'/>
    <target dev='vda' bus='virtio'/><address type='pci' slot='16'/></disk>" "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>"
# The monitor does what a driver would: it gives the device its ports, VIRTIO_F_VERSION_1 and a queue, and says that it is ready.
out() { v a qemu-monitor-command web --hmp "o /$1 $2 $3" >/dev/null; }
config() { out w 0xcf8 $((0x80008000 + $1)); out w 0xcfc "$2"; }
common() { config 0x88 4; config 0x8c "$1"; config 0x90 4; config 0x94 "$2"; }
config 0x10 0xe000; config 4 5; out b 0xe012 3; common 8 1; common 12 1; out w 0xe008 0x240; out b 0xe012 7
grep -q memory-backend "/proc/$backend/maps" || fail "the device has not started"
fleet a b; await 60 listed web || fail "web is not listed"
kill -STOP "$backend"
decant vm migrate web --to b --no-wait >/dev/null || fine "the move was refused"
stands_still() { ! advances a web && ! advances b web; }
await 20 stands_still && stands_still && bug "the guest stands still"
fine "the guest runs on"
