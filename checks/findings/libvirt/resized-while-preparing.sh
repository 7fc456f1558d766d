#!/bin/bash
# `virsh blockresize` once the destination's QEMU has read the disk's size. That QEMU must not get the guest.
# domains/resized-in-setup.sh shows what it would do to Linux.
. "$(dirname "$0")/lib/hosts.sh"
mkdir -p "$W/b/etc/libvirt/hooks"
printf '%s\n' '#!/bin/sh' "[ \$2 != started ] || { touch $W/started; until [ -e $W/resized ]; do sleep 0.05; done; }" >"$W/b/etc/libvirt/hooks/qemu"
chmod +x "$W/b/etc/libvirt/hooks/qemu"
host a; host b
boot a web "$(disk /srv/vms/web.qcow2)"
fleet a b; await 60 listed web || fail "web is not listed"
decant vm migrate web --to b & move=$!
await 60 test -e "$W/started" || fail "the hook"
v a blockresize web vda 64M || fail "blockresize"
touch "$W/resized"; wait $move
! runs b web || bug "the guest went to a QEMU that has the disk's old size"
runs a web || bug "the guest does not run"
fine "the move failed"
