#!/bin/bash
# plugged-in-postcopy.sh resume|libvirtd: a vhost-user disk is plugged in and started in postcopy, at a moment when no job bars that: between the
# resume and the job, or after libvirtd's restart while the agent is down. Its backend must not get the RAM's file, which holds pages that are
# not final. It must get that file after the last page, as must a disk that is plugged in later, and the guest must run on.
# With a second argument `monitor`, QEMU must answer meanwhile.
. "$(dirname "$0")/lib/hosts.sh"
host a; [ "$1" != resume ] || TABLE="socket = '$W/relay.sock'"; host b; MACHINE=pc-i440fx-10.0 FILL=96 boot a web "" "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>"
# backend TARGET SLOT: starts one, and writes the script $W/plug for its disk.
backend() {
    daemon b backend qemu-storage-daemon --blockdev null-co,node-name=disk \
        --export "vhost-user-blk,id=disk,node-name=disk,addr.type=unix,addr.path=/run/$1,writable=on"; BACKEND=$!
    await 60 on b chmod 666 "/run/$1" || fail "no backend"
    echo "<disk type='vhostuser'><driver type='raw' queues='1'/><source type='unix' path='/run/$1'/><target dev='$1' bus='virtio'/>
        <address type='pci' slot='$2'/></disk>" >"$W/disk.xml"
    # The monitor does what a driver would: it gives the device its ports, VIRTIO_F_VERSION_1 and a queue, and says that it is ready.
    local slot=$2 ports=$((0xd000 + $2 * 256))
    out() { echo -n "qemu-monitor-command web --hmp 'o /$1 $2 $3'; "; }
    config() { out w 0xcf8 $((0x80000000 + (slot << 11) + $1)); out w 0xcfc "$2"; }
    common() { config 0x88 4; config 0x8c "$1"; config 0x90 4; config 0x94 "$2"; }
    echo "virsh -q attach-device web $W/disk.xml --live && virsh -q \"$(config 0x10 $ports; config 4 5; out b $((ports + 18)) 3
        common 8 1; common 12 1; out w $((ports + 8)) $((0x200 + slot * 4)); out b $((ports + 18)) 7)\" >/dev/null && touch $W/plugged" >"$W/plug"
}
has_ram() { grep -qE 'libvirt/qemu/ram|/qemu_back_mem' "/proc/$BACKEND/maps"; }
is_waiting() { grep -q 'until its last page has come' "$W/b/var/log/libvirt/qemu/web.log"; }
backend vda 16
if [ "$1" = resume ]; then
    echo "302: nsenter -t ${INIT[b]} -m -n -u sh $W/plug" >"$W/steps"
    python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" &
fi
fleet a b; await 60 listed web || fail "web is not listed"; throttle a 20mbit; hold_postcopy web
decant vm migrate web --to b --postcopy-timeout 600s --no-wait >/dev/null 2>&1
to_held_postcopy web; throttle a 2mbit
if [ "$1" = libvirtd ]; then
    await 60 eval 'v b domjobinfo web | grep -q Unbounded' || fail "no job protects the domain"
    restart_libvirtd_unattended web; on b sh "$W/plug" &
    # QEMU may need a page to get that far, and so the agent.
    await 30 is_waiting; start_agent b
fi
await 180 eval 'has_ram || is_waiting' || fail "the disk was never started"
has_ram; was_mapped=$?
await 60 eval 'decant vm list | grep -q "^web .* b .*postcopy"' || fail "the postcopy has ended too soon"
[ $was_mapped != 0 ] && ! has_ram || bug "the backend has mapped pages that are not final"
[ "$2" != monitor ] || on b timeout 5 virsh -q qemu-monitor-command web --hmp 'info status' || bug "the device holds up QEMU until the last page"
throttle a 10gbit; release web Postcopy; await 120 listed web 'b *running' || bug "the move does not end"
await 30 advances b web && ! grep -q BAD "$W"/?/var/log/libvirt/qemu/web.console || bug "the guest has come to harm"
await 60 test -e "$W/plugged" && await 60 has_ram || bug "the disk that was plugged in has no RAM after the move"
backend vdb 17; on b sh "$W/plug" && await 60 has_ram || bug "no disk gets the RAM after the move"
fine "the device got the RAM with the last page"
