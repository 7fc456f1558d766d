#!/bin/bash
# local-disk-written-at-once.sh failed|device: someone writes to a domain's local disk on a host that it has just left. It must not come back over that.
#   failed  a copy to b is cancelled, and a file is written at that path before b's agent can clear up. With no write, a retry may use the place.
#   device  the disk is a device, and the write is far from its start. The domain may come back once the device is zeroed.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
file=/var/lib/libvirt/images/web
# libvirt answers no question about a domain while its hook runs. `stopped` comes before it has cleaned up, and `release` after.
mkdir -p "$W/b/etc/libvirt/hooks"
printf '#!/bin/sh\n[ -e %s ] || exit 0\nsleep 0.1; f=%s; { [ -e $f ] || qemu-img create -f qcow2 $f 16M; } && qemu-io -c "write -P 0xab 8M 64k" $f && rm %s\n' "$W/on-\$2" $file "$W/on-\$2" >"$W/b/etc/libvirt/hooks/qemu"
chmod 755 "$W/b/etc/libvirt/hooks/qemu"
host a; host b
move() { migrate web "$1"; runs "$1" web; }
if [ "$1" = failed ]; then
    FILL=100 boot a web "$(disk $file)"; fleet a b; home=b
    is_ordered() { decant vm migrate web --to b --no-wait --bandwidth 8mbit >"$W/outcome" 2>&1 || grep -q 'holds other data' "$W/outcome"; }
    for hook in none stopped release; do
        await 60 listed web 'a .*running' && await 60 is_ordered || fail "the order"
        ! grep 'holds other data' "$W/outcome" || bug "a retry cannot use the domain's own copy"
        await 120 eval '[ "$(state b web)" = "paused (migrating)" ]' || fail "no precopy"
        [ $hook = none ] || touch "$W/on-$hook"
        await 60 phase active && decant migration cancel web && await 60 test ! -e "$W/on-$hook" || fail "no write"
        [ $hook = stopped ] || continue
        ! move b && grep -q 'holds other data' "$W/outcome" || bug "what was written while libvirt had the domain is gone"
        on b rm $file
    done
else
    echo data >"$W/a.img"
    for h in a b; do truncate -s 16M "$W/$h.img"; block_device $h $file "$W/$h.img"; done
    boot a web "<disk type='block'><driver type='raw' cache='none'/><source dev='$file'/><target dev='vda' bus='virtio'/></disk>"
    fleet a b; home=a
    move b && await 60 eval '[ -z "$(state a web)" ]' || fail "the first move"
    on a qemu-io -f raw -c 'write -P 0xab 8M 64k' $file >/dev/null || fail qemu-io
fi
! move $home || bug "the other data was overwritten"
grep -q 'holds other data' "$W/outcome" || fail "the move failed for another reason"
if [ "$1" = failed ]; then on b rm $file; else on a qemu-io -f raw -c 'write -z 0 16M' $file >/dev/null; fi || fail "the remedy"
move $home || bug "the remedy does not work"
fine "the move was refused until the place was cleared"
