#!/bin/bash
# `virsh start` on a host that was called drained, and so may be rebooted at any moment.
. "$(dirname "$0")/lib/hosts.sh"
host a; define a web; fleet a
timeout 60 decant host drain a || fail "the empty host is not drained"
v a start web || fine "libvirt refused to start it"
await 60 grep -q tick "$W/a/var/log/libvirt/qemu/web.console" || fail "web did not boot"
is_blocked() { decant host list | grep -q '^a .*blocked'; }
await 60 is_blocked || bug "the host stays drained"
bug "a guest runs on a host that was called drained"
