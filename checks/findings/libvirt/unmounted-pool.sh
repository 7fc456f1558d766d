#!/bin/bash
# shellcheck disable=SC2001
# [control]: DK1, with the disk named as a pool's volume. The source loses power in postcopy, and its agent is back before the pool's
# file system. The guest must not start on the disk that it left. `control` names the same file by its path.
export SUITE=bookworm
export TRUST=1
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
pool=/var/lib/libvirt/images; file=$pool/web.qcow2
mount_images() { on a mount -n --bind "$W/images" $pool || fail mount; }
host a; host b; mkdir "$W/images"; mount_images
d=$(disk $file | sed "s|</disk>|<address type='pci' bus='0' slot='16'/>&|")
for h in a b; do { v $h pool-define-as vms dir --target $pool && v $h pool-start vms && v $h pool-autostart vms; } >/dev/null || fail pool; done
[ "$1" = control ] || d=$(sed "s|type='file'|type='volume'|; s|<source [^>]*>|<source pool='vms' volume='web.qcow2'/>|" <<<"$d")
FILL=D96 MACHINE=pc boot a web "$d"; throttle a 40mbit
fleet a b; await 60 listed web || fail "not listed"
decant vm migrate web --to b --no-wait; to_postcopy web; throttle a 10mbit
await 60 advances b web || fail "it does not run on b"
v b qemu-monitor-command --hmp web 'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "write -f 8M 1M"' >/dev/null || fail "the write"
[[ $(state a web) = paused* ]] || fail "the postcopy has ended too soon"
power_off a; end "$(qemu_pid b web)"; power_on a
test -d "$W/a/var/lib/libvirt/qemu/save/web.save" || fail "no blocker"
start_agent a; await 40 test ! -e "$W/a/var/lib/libvirt/qemu/save/web.save"
mount_images; v a pool-refresh vms; sleep 8
ls "$W/images"; qemu-img compare -U "$W/images/web.qcow2" "$W/b$file"; decant vm list
! v a start web || bug "it has started on the disk that it left"
fine "it did not start on the older disk"
