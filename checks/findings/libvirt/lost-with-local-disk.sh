#!/bin/bash
# lost-with-local-disk.sh [virsh]: a domain with autostart and a local disk writes to that disk in postcopy, and its QEMU then dies.
# It must not be possible to start it on the disk that lacks those writes. With `virsh`, stock libvirt makes the move.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; file=/var/lib/libvirt/images/web.qcow2
FILL=D96 MACHINE=pc-i440fx-10.0 boot a web "$(disk $file | sed "s|</disk>|<address type='pci' bus='0' slot='16'/>&|")"; v a autostart web >/dev/null
throttle a 40mbit
if [ "$1" = virsh ]; then
    HOST=b disk $file >/dev/null
    v a migrate --live --p2p --persistent --undefinesource --copy-storage-all --postcopy --timeout 8 --timeout-postcopy web qemu+tcp://b/system tcp://b &
    await 60 runs b web || fail "no postcopy"
else
    fleet a b; await 60 listed web || fail "web is not listed"
    decant vm migrate web --to b --no-wait >/dev/null 2>&1; to_postcopy web
fi
throttle a 10mbit
await 60 advances b web || fail "it does not run on b"
[[ $(state a web) = paused* ]] || fail "the postcopy has ended too soon"
end "$(qemu_pid b web)"
if [ "$1" = virsh ]; then
    wait; echo "the source is $(state a web)"; v a destroy web
else
    await 60 listed web failed || fail "it is not listed as failed"
    decant migration show web | grep 'what to do'
    await 60 decant vm destroy web --if-failed || fail "vm destroy"
fi
sleep 5; for h in a b; do echo "on $h it is: $(state $h web)"; done
! v a start web || bug "it has started on the disk that it left"
fine "it did not start on the older disk"
