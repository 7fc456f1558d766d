#!/bin/bash
# first-starts.sh engine|fallback: with virtlockd and no virtlogd, a fresh libvirtd's child for a QEMU takes GLib's type lock, and hangs if another thread
# had that at the fork. Once an agent has listed that libvirtd's domains, no child may take it. Nor may the child for a domain that arrives before then.
. "$(dirname "$0")/lib/hosts.sh"
cc -shared -fPIC "$LIB/type-lock.c" -o "$W/type-lock.so" || fail "cc"
afresh() { end "${LIBVIRTD[$1]}"; LD_PRELOAD=$W/type-lock.so start_libvirtd "$1"; }
QEMU_CONF="lock_manager = 'lockd'"; host a; TABLE="socket = \"$W/relay.sock\"" host b
# b's agent gets no answer as it subscribes to events, and so lists no domain for 40 s.
python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" hold 316 "$W/held" &
[ "$1" = engine ] || more="$BY_LIBVIRT"
boot a web "$(disk /srv/vms/web.qcow2)" "$more"; define a new; afresh a; afresh b
! v a start new 2>/dev/null || fail "this libvirt's child takes no such lock"
fleet a b; await 60 listed web && await 60 test -e "$W/held" || fail "the agents do not reach libvirtd"
v a start new || bug "a start on a host that its agent knows can hang libvirtd"
migrate web b; runs b web || bug "an arrival can hang libvirtd"
fine "no child of libvirtd takes the lock"
