#!/bin/bash
# arrival-hangs-libvirtd.sh SUITE [agent-dies]: a domain arrives on a host with virtlockd. Another thread of its
# libvirtd frees an object just as it forks for the QEMU. A child that hangs must not hang libvirtd for good. With `agent-dies`, that host's agent dies as it asks for Prepare.
export SUITE=$1 MACHINE=pc-q35-7.2
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
cc -shared -fPIC "$LIB/object-lock.c" -o "$W/object-lock.so" || fail cc
QEMU_CONF="lock_manager = 'lockd'"; host a
if [ "$2" = agent-dies ]; then
    TABLE="socket = '$W/b.sock'"; touch "$W/steps"
    python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" & disown
fi
host b
boot a web
end "${LIBVIRTD[b]}"; ARMED=$W/armed LD_PRELOAD=$W/object-lock.so start_libvirtd b
# Its first start would take another lock too.
boot b first; touch "$W/armed"
fleet a b
# It is killed only later, since libvirtd may drop the call of a client that has gone.
[ "$2" != agent-dies ] || echo "303: kill -STOP ${AGENT[b]}" >"$W/steps"
migrate web b &
# A child that waits on a futex has no other thread to wake it.
has_hung() { grep -qs '^202 ' "/proc/$(pgrep -nx rpc-libvirtd)/syscall"; }
# shellcheck disable=SC2317,SC2329 # `await` calls it.
is_decided() { has_hung || grep -q tick "$W/b/var/log/libvirt/qemu/web.console"; }
await 120 is_decided || fail "it has not arrived"
has_hung || fine "it has arrived"
[ "$2" != agent-dies ] || end "${AGENT[b]}"
if [ "$2" != agent-dies ] && await 60 on b timeout 3 virsh list; then
    rm "$W/armed"; wait; migrate web b
    await 60 advances b web || bug "the next move fails too"
    fine "libvirtd answers again"
fi
! on b timeout 3 virsh list || fail "libvirtd answers, though its child hangs"
sed -i /^socket/d "$W/b/agent.toml"; start_agent b
await 60 on b timeout 3 virsh list || fail "the next agent does not free libvirtd"
bug "libvirtd hangs until its agent is back"
