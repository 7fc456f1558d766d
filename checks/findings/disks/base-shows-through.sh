#!/bin/bash
# base-shows-through.sh ahead|restart BASE [control]: a guest zeroes a part of its local overlay, moves, and must still read those zeros.
#   ahead    Its XML lists the base, as after `virsh snapshot-create-as --disk-only`, and the disk is copied ahead. The control has no copy ahead.
#   restart  Only its definition lists the base, as after `virsh dumpxml` and `virsh define`. It is restarted after the move.
#            In the control the definition does not list the base.
# BASE is shared: a `device`, a pool's `volume`, or a `file`. With a file, the operator has made a blank image on b, as for `virsh migrate`.
[ "$2" != volume ] || export SUITE=bookworm TRUST=1
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
export TABLE="devices = ['/run/base']
vouched_directories = ['/run/base']"
host a; host b
head -c 32M /dev/zero | tr '\0' '\273' >"$W/shared/base"; name=/srv/vms/base
case $2 in
device) block_device a /run/base "$W/shared/base"; cp -a "$W/a/run/base" "$W/b/run/base"; name=/run/base type=block source="<source dev='$name'/>" ;;
volume) for h in a b; do v $h pool-create-as vms dir --target /srv/vms >/dev/null || fail "the pool"; done; type=volume source="<source pool='vms' volume='base'/>" ;;
file) on b qemu-img create -q -f qcow2 $IMAGES/web.qcow2 32M; type=file source="<source file='$name'/>" ;;
*) fail "no such base" ;;
esac
on a qemu-img create -q -f qcow2 -F raw -b $name $IMAGES/web.qcow2 || fail qemu-img
[ "$1" != ahead ] || listing="<backingStore type='$type'><format type='raw'/>$source</backingStore>"
boot a web "$(drive 0 qcow2 $IMAGES/web.qcow2 "cache='none' discard='unmap'" "$listing")"
ask a web "w 0 0 2048 17" "z 0 8192 4096 1" "f 0" || fail "the guest"
before=$(ask a web "s 0 0 32768")
[ "$1" = ahead ] || [ "$CONTROL" ] || { v a dumpxml web >"$W/shared/web.xml"; v a define /srv/vms/web.xml >/dev/null || fail define; }
fleet a b; await 60 listed web || fail "web is not listed"
[ "$1" != ahead ] || [ "$CONTROL" ] || prepare a
migrate web b
runs b web || { runs a web && [ -z "$CONTROL" ] && fine "the move was refused"; fail "the move"; }
[ "$1" = ahead ] || restart b web
after=$(ask b web "s 0 0 32768")
echo "on a: $before"; echo "on b: $after"
[ "$before" = "$after" ] || bug "the guest reads its base's data where it had written and flushed zeros"
fine "the guest reads what it wrote"
