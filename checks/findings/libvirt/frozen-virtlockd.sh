#!/bin/bash
# An agent starts while virtlockd is frozen. libvirtd must go on answering.
. "$(dirname "$0")/lib/hosts.sh"
QEMU_CONF="lock_manager = 'lockd'"; host a
boot a web "$(disk /srv/vms/web.qcow2)"
kill -STOP "$(pgrep -ox virtlockd)" || fail "no virtlockd"
fleet a; await 60 listed web || fail "web is not listed"
runs a web || bug "the agent has hung libvirtd"
fine "libvirtd answers"
