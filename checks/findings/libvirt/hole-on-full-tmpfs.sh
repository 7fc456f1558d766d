#!/bin/bash
# hole-on-full-tmpfs.sh [virsh]: an ordinary domain moves, another file fills its destination's tmpfs, and QEMU touches unused RAM. It must live.
# With `virsh` no agent runs.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; boot a web
if [ "$1" = virsh ]; then v a migrate --live --p2p web qemu+tcp://b/system tcp://b; else fleet a b; migrate web b; fi
runs b web || fail "it has not moved"
ram=/var/lib/libvirt/qemu/ram
on b mount -n -o remount,size=256M $ram || fail mount
on b sh -c "cat /dev/zero >$ram/other" 2>/dev/null
v b qemu-monitor-command web --hmp 'xp /1x 0x6000000' && fine "it lives"
await 60 eval '! runs b web' || fail "the read"
bug "its QEMU has died"
