#!/bin/bash
# b's QEMU is of a version whose way of reading disks is unknown. The source cannot know that.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
sed 's/QEMU emulator version 10\./QEMU emulator version 19./' "$ROOT/usr/bin/qemu-system-x86_64" >"$W/qemu"; chmod 755 "$W/qemu"
on b mount -n --bind "$W/qemu" /usr/bin/qemu-system-x86_64
on b qemu-system-x86_64 -version | grep -q "version 19" || fail "b's QEMU has its own version"
boot a web "$(disk /srv/vms/web.qcow2)"; fleet a b; await 60 listed web || fail "web is not listed"
timeout 120 decant vm migrate web --to b 2>&1 | tee "$W/said" | tail -n 4
runs b web || bug "the guest stays, though libvirt could move it"
decant migration list --json | jq -e 'any(.. | .engine?; . == "libvirt")' >/dev/null || bug "the engine moved the guest to an untested QEMU"
decant migration list --json | grep -q "QEMU 19's disks are untested" || bug "nothing says why"
fine "b refused the engine, and said why"
