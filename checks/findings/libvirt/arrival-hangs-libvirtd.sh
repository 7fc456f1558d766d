#!/bin/bash
# arrival-hangs-libvirtd.sh SUITE [virsh]: a domain arrives on a host with virtlockd. Another thread of its
# libvirtd frees an object just as it forks for the QEMU. A child that hangs must not hang libvirtd for good. With `virsh` no agent runs, which is a control of docs/promises.md.
export SUITE=$1 MACHINE=pc-q35-7.2
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
cc -shared -fPIC "$LIB/object-lock.c" -o "$W/object-lock.so" || fail cc
QEMU_CONF="lock_manager = 'lockd'"; host a; host b
boot a web
end "${LIBVIRTD[b]}"; ARMED=$W/armed LD_PRELOAD=$W/object-lock.so start_libvirtd b
# Its first start would take another lock too.
boot b first; touch "$W/armed"
if [ "$2" = virsh ]; then
    v a migrate --live --p2p web qemu+tcp://b/system tcp://b &
else
    fleet a b; migrate web b &
fi
# A child that waits on a futex has no other thread to wake it.
has_hung() { grep -qs '^202 ' "/proc/$(pgrep -nx rpc-libvirtd)/syscall"; }
# shellcheck disable=SC2317,SC2329 # `await` calls it.
is_decided() { has_hung || grep -q tick "$W/b/var/log/libvirt/qemu/web.console"; }
await 120 is_decided || fail "it has not arrived"
has_hung || fine "it has arrived"
if [ "$2" != virsh ] && await 60 on b timeout 3 virsh list; then
    rm "$W/armed"; wait; migrate web b
    await 60 advances b web || bug "the next move fails too"
    fine "libvirtd answers again"
fi
! on b timeout 3 virsh list || fail "libvirtd answers, though its child hangs"
bug "libvirtd hangs"
