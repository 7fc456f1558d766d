#!/bin/bash
# late-virtlockd.sh dead|frozen|no-fault: b's virtlockd is away as its agent connects to a fresh libvirtd, and is back before a domain arrives.
# As in first-starts.sh, that domain's child of libvirtd must not take GLib's type lock.
. "$(dirname "$0")/lib/hosts.sh"
cc -shared -fPIC "$LIB/type-lock.c" -o "$W/type-lock.so" || fail "cc"
QEMU_CONF="lock_manager = 'lockd'"; host b; virtlockd=$(pgrep -ox virtlockd) || fail "no virtlockd"; host a
boot a web "$(disk /srv/vms/web.qcow2)"
end "${LIBVIRTD[b]}"; LD_PRELOAD=$W/type-lock.so start_libvirtd b
case $1 in dead) end "$virtlockd" ;; frozen) kill -STOP "$virtlockd" ;; esac
fleet a b
[ "$1" = no-fault ] || await 60 grep -q 'has not reached virtlockd' "$W/b-agent.log" || fail "the agent did not miss virtlockd"
case $1 in dead) daemon b virtlockd virtlockd ;; frozen) kill -CONT "$virtlockd" ;; esac
await 60 on b virt-admin -c virtlockd:///system server-list || fail "virtlockd is not back"
migrate web b; ! runs b web || fine "no child of libvirtd takes the lock"
grep -q 'exited prior to exec' "$W/outcome" || fail "it stayed for another reason"
bug "an arrival can hang a libvirtd whose virtlockd came late"
