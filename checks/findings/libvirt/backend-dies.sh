#!/bin/bash
# backend-dies.sh SUITE disk|card|files dead|hung [by-stream]: the source's vhost-user backend dies in precopy, and the move fails. Or it hangs
# with no request as the move starts, and is then killed, as an operator would. The guest must run on. The suite `own` is trixie
# with this machine's QEMU, since only a QEMU up to 10.0.2 aborts for a backend that it cannot reach.
# A check is `condition && condition || bug`, and `await` calls functions by name.
# shellcheck disable=SC2015,SC2317
export SUITE=${1/own/trixie}; suite=$1
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"; shift
TABLE="vouched_servers = ['/run/vda']"; host a; host b; mkdir "$W/shared/files"
[ "$1" != files ] || cp "${ROOT%/*}/trixie+backends/usr/libexec/virtiofsd" "$W/bin" || fail "run scripts/unpack-debian trixie+backends"
for h in b a; do
    [ "$suite" != own ] || for it in /usr/bin/qemu-system-x86_64 /usr/lib/x86_64-linux-gnu/qemu; do
        cp -rn $it "$W"; on $h mount -n --bind "$W/${it##*/}" $it || fail "this machine has no QEMU"
    done
    if [ "$1" != files ]; then
        daemon $h backend qemu-storage-daemon --blockdev null-co,node-name=disk \
            --export vhost-user-blk,id=disk,node-name=disk,addr.type=unix,addr.path=/run/vda,writable=on,num-queues=2
        device="<disk type='vhostuser'><driver type='raw' queues='1'/><source type='unix' path='/run/vda'/>
            <target dev='vda' bus='virtio'/><address type='pci' slot='16'/></disk>"
        # No packet is sent, so the daemon can stand in for a switch.
        [ "$1" = disk ] || device="<interface type='vhostuser'><source type='unix' path='/run/vda' mode='client'/>
            <model type='virtio'/><rom enabled='no'/><address type='pci' slot='16'/></interface>"
    else
        daemon $h backend virtiofsd --socket-path /run/vda --shared-dir /srv/vms/files --sandbox chroot
        device="<filesystem type='mount'><driver type='virtiofs' queue='128'/><source socket='/run/vda'/>
            <target dir='files'/><address type='pci' slot='16'/></filesystem>"
    fi
    backend=$!
    await 60 on $h chmod 666 /run/vda || fail "no backend"
done
MACHINE=pc-i440fx-7.2 boot a web "$device" "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>"
# The monitor does what a driver would, through the window in the device's configuration space.
out() { echo "qemu-monitor-command web --hmp o /w $1 $2"; }
config() { out 0xcf8 $((0x80008000 + $1)); out 0xcfc "$2"; }
# common OFFSET BYTES VALUE
common() { config 0x88 4; config 0x8c "$1"; config 0x90 "$2"; config 0x94 "$3"; }
{
    config 4 7; common 0x14 1 0; common 0x14 1 3; common 8 4 1; common 12 4 1; common 0x14 1 11
    common 0x20 4 0x240000; common 0x28 4 0x250000; common 0x30 4 0x260000; common 0x1c 2 1; common 0x14 1 15
} | v a >/dev/null
await 10 grep -q memory-backend "/proc/$backend/maps" || fail "the device has not started"
qemu=$(qemu_pid a web); fleet a b; await 60 listed web || fail "web is not listed"
hold web Precopy; [ "$2" = dead ] || kill -STOP "$backend"
decant vm migrate web --to b --no-wait >/dev/null || fail "no move"
stands_still() { ! advances a web; }
if [ "$2" = dead ]; then held web Precopy; else await 20 stands_still || fail "QEMU does not wait for its backend"; fi
kill -9 "$backend"; release web Precopy
await 90 eval "phase failed" || bug "the move does not end: $(decant migration list)"
decant migration show web | head -n 1
is_off() { python3 "$LIB/mailbox.py" "$qemu" 0 is-logged; [ $? = 3 ] || ! runs a web; }
await 30 is_off || bug "QEMU's dirty log stays on"
await 10 advances a web || bug "the guest is gone: $(state a web); $(tail -n 4 "$W/a/var/log/libvirt/qemu/web.log")"
fine "the guest runs on"
