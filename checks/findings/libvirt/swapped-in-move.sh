#!/bin/bash
# swapped-in-move.sh engine|fallback [CASE]: the files of a domain's two disks swap names while its memory is being copied.
#   control  they do not
#   slow     the link stays slow, so the precopy goes on for a minute more
#   late     they do so only as the engine pauses the guest
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
swap="cd $W/shared; mv one.qcow2 x; mv two.qcow2 one.qcow2; mv x two.qcow2"
TABLE=$([ "$2" != late ] || echo "socket = '$W/a.sock'") host a; host b
# 34 pauses.
[ "$2" != late ] || { echo "34: $swap" >"$W/steps"; python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" & }
devices=$(disk /srv/vms/one.qcow2; disk /srv/vms/two.qcow2 vdb); [ "$1" = engine ] || devices+=$(disk /var/lib/libvirt/images/local.qcow2 vdc)
on a qemu-io -c 'write -P 0x31 0 1M' /srv/vms/one.qcow2 >/dev/null; on a qemu-io -c 'write -P 0x32 0 1M' /srv/vms/two.qcow2 >/dev/null
FILL=64 boot a web "$devices" "$([ "$1" = engine ] || echo "$BY_LIBVIRT")"; fleet a b; await 60 listed web || fail "web is not listed"
await 60 compgen -G "$W/a/run/libvirt/decant-images/*.json" || fail "a has no record of its images"
sector() { v $1 qemu-monitor-command --hmp web 'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "read -v 0 16"' >/dev/null
    await 60 grep -aq '^00000000:' "$W/$1/var/log/libvirt/qemu/web.log"; grep -a '^00000000:' "$W/$1/var/log/libvirt/qemu/web.log" | tail -n 1; }
before=$(sector a); [ -n "$before" ] || fail "cannot read the disk"
throttle a 8mbit; await 60 decant vm migrate web --to b --no-wait || fail "no move"
await 60 phase active && await 60 eval 'state b web | grep -q "paused (migrating)"' && runs a web || fail "no precopy"
[[ $2 = control || $2 = late ]] || sh -c "$swap"
[ "$2" != slow ] || await 60 phase failed
throttle a 10gbit; await 120 eval '! state b web | grep -q "paused (migrating)"' || fail "it does not end"
await 60 eval '[ -z "$(state a web)" ] || [ -z "$(state b web)" ]' || fail "both hosts keep a copy"
await 15 eval 'runs a web || runs b web'
at=a; [ -z "$(state b web)" ] || at=b
: >"$W/$at/var/log/libvirt/qemu/web.log"; after=$(sector $at); [ -n "$after" ] || fail "cannot read the disk on $at"
echo "sector 0 before: $before"; echo "sector 0 after:  $after"
[ "$before" = "$after" ] || bug "the guest's first disk is now its second, and it is $(state $at web) on $at"
runs $at web || bug "it is left $(state $at web) on $at"
[ "$2$at" != controla ] || bug "its own disks bar the move"
fine "it runs on $at with its own disk"
