#!/bin/bash
# usage: m16-diskless.sh C4D8218_BINARY  The destination and the controller have not been upgraded yet.
# The source must refuse to send a VM that has a disk. That must not keep a VM that has none from moving.
. "$(dirname "$0")/lib.sh"
OLD=$(realpath "$1")
start_fleet
stop b; agent b "$OLD"; stop c; controller "$OLD"
within 120 hosts_answer || setup_failed "the old release did not start"
boot stored
# The least that QEMU takes for a kernel: a multiboot header with its addresses, and then hlt; jmp.
python3 -c 'import struct, sys; at = 1 << 20; sys.stdout.buffer.write(
    (struct.pack("<2Ii5I", 0x1badb002, 1 << 16, -0x1baeb002, at, at, 0, 0, at + 32) + b"\xf4\xeb\xfd").ljust(8192, b"\0"))' >"$W/vms/kernel"
decant vm start diskless --host a --memory 32MiB --vmm qemu --settings "{\"accel\":\"tcg\",\"kernel\":\"$W/vms/kernel\"}" >/dev/null || setup_failed "diskless did not boot"
! decant vm migrate stored --to b --timeout 120s &>"$W/out" || bug "a VM has moved with no proof of its disk"
grep 'upgrade decant' "$W/out" || setup_failed "it stayed for another reason: $(cat "$W/out")"
if ! decant vm migrate diskless --to b --timeout 120s &>"$W/out"; then
    grep -q 'upgrade decant' "$W/out" || setup_failed "diskless stayed for another reason: $(cat "$W/out")"
    bug "a VM with no disk is refused for another's: $(cat "$W/out")"
fi
fixed "only the VM that has a disk is refused"
