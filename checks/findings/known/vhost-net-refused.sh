#!/bin/bash
# K8. A domain whose QEMU has /dev/vhost-net open is left to libvirt, and one that differs in nothing else goes by the engine.
# The device itself needs KVM, so QEMU is handed a plain file of that name, from a mount namespace.
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
host a; host b; boot a plain; boot a vhost
unshare -m sh -c "mount -t tmpfs dev /dev && : >/dev/vhost-net && : >$W/made && exec sleep infinity" & holder=$!; disown
await 60 test -e "$W/made" || fail "no such file"
v a qemu-monitor-command vhost --pass-fds 3 '{"execute": "add-fd"}' 3<"/proc/$holder/root/dev/vhost-net" >/dev/null || fail add-fd
readlink /proc/"$(qemu_pid a vhost)"/fd/* | grep -qx /dev/vhost-net || fail "QEMU does not have it"
fleet a b; await 60 listed plain && await 60 listed vhost || fail "they are not listed"
moved_by() { decant vm migrate "$1" --to b --max-downtime 8s --json | jq -r 'select(.phase == "completed") | .engine // "decant"'; }
decant host drain a --dry-run | grep -q vhost-net || bug "the dry run does not name vhost-net"
[ "$(moved_by plain)" = decant ] || fail "the engine does not move the other domain"
[ "$(moved_by vhost)" = libvirt ] || bug "libvirt did not move it"
for name in plain vhost; do await 60 advances b $name || bug "$name does not run on b"; done
! grep -q BAD "$W"/?/var/log/libvirt/qemu/*.console || bug "a guest saw a wrong page"
fine "libvirt moved the one, and the engine the other"
