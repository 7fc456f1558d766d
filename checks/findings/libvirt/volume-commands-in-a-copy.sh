#!/bin/bash
# volume-commands-in-a-copy.sh [by-stream]: while a disk is copied into a pool, an operator on b uploads to that volume, deletes it, or makes
# one of its name. The guest must keep its data, wherever it ends up, and a new volume must stay.
export SUITE=bookworm MACHINE=q35
export TRUST=1
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; pool=/var/lib/libvirt/images
for h in a b; do v $h pool-create-as vms dir --target $pool >/dev/null || fail "the pool"; done
head -c 16M /dev/urandom >"$W/shared/data"; head -c 64k /dev/urandom >"$W/shared/other"; fleet a b
for name in upload delete create; do
    cp "$W/shared/data" "$W/a$pool/$name"; v a pool-refresh vms
    boot a $name "<disk type='volume'><driver type='raw'/><source pool='vms' volume='$name'/><target dev='vda' bus='virtio'/></disk>"
    throttle a 8mbit; await 60 decant vm migrate $name --to b --no-wait || fail "no move"
    await 120 eval "cmp -n 65536 $W/shared/data $W/b$pool/$name.decant-partial-*" || fail "no copy"
    case $name in
    upload) v b vol-upload --pool vms upload /srv/vms/other ;;
    delete) v b pool-refresh vms; v b vol-delete --pool vms "$(basename "$W/b$pool"/delete*)" || fail vol-delete ;;
    create) v b pool-refresh vms; v b vol-create-as vms create 64k && v b vol-upload --pool vms create /srv/vms/other ;;
    esac
    throttle a 10gbit; await 120 eval "decant migration list | grep -Eq ' $name .* (completed|failed) '" || fail "the move does not end"
    await 60 eval "runs a $name || runs b $name" || bug "after vol-$name the guest runs nowhere"
    at=a; ! runs b $name || at=b
    cmp "$W/shared/data" "$W/$at$pool/$name" || bug "after vol-$name the guest has lost its data on $at"
done
cmp "$W/shared/other" "$W/b$pool/create" || bug "the new volume has lost its data"
fine "no data is lost"
