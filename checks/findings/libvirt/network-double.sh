#!/bin/bash
# network-double.sh raw|qcow2|idle|small: b's connections are sent to a clone of the guest's disk, which the guest has written to since.
# It must not move.
#   raw, qcow2  the guest keeps writing, and the operator has wrongly vouched for the server's names
#   idle        the guest has written only before the move, and once more higher up
#   small       the same, on an image that is small enough to be compared whole
export TRUST=1
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
# shellcheck source=checks/findings/libvirt/lib/nbd.sh
. "$LIB/nbd.sh"
format=raw size=64M cause='holds other data'
case $1 in
raw | qcow2) format=$1 TABLE=$UNIQUE ;;
idle) cause='nothing can tell nbd:web from a clone' ;;
small) size=16M ;;
*) fail "which?" ;;
esac
host a; host b
qemu-img create -qf "$format" "$W/web" 16M; truncate -s $size "$W/web"; exports 10.9.0.1 web
ip addr add 10.9.0.9/24 dev lan; mkdir "$W/clones"; cp "$W/web" "$W/clones"; W=$W/clones exports 10.9.0.9 web
on b nft 'table ip lab { chain out { type nat hook output priority 0; tcp dport 10809 dnat to 10.9.0.9; }; }' || fail nft
if [ "$1" = idle ] || [ "$1" = small ]; then
    boot a web "$(nbd_disk vda web)"
    for request in 'write 1088k 64k' 'write -P 0 2M 64k'; do
        v a qemu-monitor-command --hmp web "qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend \"$request\"" >/dev/null || fail "$request"
    done
else
    FILL="D 16" boot a web "$(nbd_disk vda web | sed "s/raw/$format/")"; has_its_disk a web
fi
await 60 eval "! cmp $W/web $W/clones/web" || fail "the guest has written nothing"
fleet a b; migrate web b
! runs b web || bug "the clone has passed for the guest's disk"
grep -q "$cause" "$W/outcome" || fail "it has stayed for another reason"
fine "the move is refused"
