#!/bin/bash
# lost-with-local-disk.sh [link|restarted|power-cut [unattended|unmounted] [full [PERCENT]]]: a domain with autostart and a local disk writes to that disk in postcopy, and its QEMU then dies.
# It must not be possible to start it on the disk that lacks those writes.
#   link       the disk's path is a link, which cannot be set aside
#   restarted  the source's agent is down, and the old copy is destroyed and started
#   power-cut  the source loses power first. With `unattended`, the start comes before its agent is back.
#              With `unmounted`, that agent is back before the disk's file system. With `full`, the source's /var has no room for the move,
#              not even the PERCENT that ext4 keeps for root.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
mount_images() { on a mount -n --bind "$W/images" /var/lib/libvirt/images || fail "mount"; }
[ "$3" != full ] || { mkdir -p "$W/a/var" && mkfs.ext4 -q -m "${4:-0}" "$W/var" 128M && mount -no loop "$W/var" "$W/a/var"; } || fail "ext4"
host a; host b; file=/var/lib/libvirt/images/web.qcow2
mkdir "$W/images"; mount_images
[ "$1" != link ] || on a ln -s real $file
FILL=D96 MACHINE=pc-i440fx-10.0 boot a web "$(disk $file | sed "s|</disk>|<address type='pci' bus='0' slot='16'/>&|")"; v a autostart web >/dev/null
throttle a 40mbit; hold_postcopy web
fleet a b; await 60 listed web || fail "web is not listed"
if [ "$3" = full ]; then
    await 20 test -s "$W/a/var/lib/libvirt/decant-reserve" || bug "the agent keeps no room in reserve"
    for size in 1M 1k 1k; do dd if=/dev/zero bs=$size >>"$W/a/var/filler" 2>/dev/null; sync -f "$W/a/var"; done
    ! mkdir "$W/a/var/room" 2>/dev/null || fail "/var is not full"
fi
decant vm migrate web --to b --no-wait 2>&1 | grep -E 'No space left|has no room' && bug "it cannot leave a host whose /var is full"
to_held_postcopy web
throttle a 10mbit
await 60 advances b web || fail "it does not run on b"
[[ $(state a web) = paused* ]] || fail "the postcopy has ended too soon"
[ "$1" != restarted ] || end "${AGENT[a]}"
[ "$1" != power-cut ] || power_off a
end "$(qemu_pid b web)"
if [ "$1" = power-cut ]; then
    power_on a; [ "$2" = unmounted ] || mount_images
    [ "$2" = unattended ] || { start_agent a; await 60 test ! -e "$W/a/var/lib/libvirt/qemu/save/web.save"; } || bug "its agent leaves the start blocker up"
    [ "$2" != unmounted ] || mount_images
elif [ "$1" = restarted ]; then
    v a destroy web || fail "destroy"
else
    await 60 listed web failed || fail "it is not listed as failed"
    decant migration show web | grep 'what to do'
    await 60 decant vm destroy web --if-failed || fail "vm destroy"
    v b undefine web || bug "the host with its newest disk has no definition"
fi
sleep 5; for h in a b; do echo "on $h it is: $(state $h web)"; done
[ -n "$1" ] || [ -z "$(state b web)" ] || bug "its destination defines it again"
if runs a web || v a start web; then bug "it has started on the disk that it left"; fi
fine "it did not start on the older disk"
