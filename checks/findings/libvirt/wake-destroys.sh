#!/bin/bash
# wake-destroys.sh [control]: a guest with <on_reboot>destroy</on_reboot> suspends itself to RAM while QEMU's stream carries it, and the destination's
# QEMU dies before it has run. The guest must live on its source. control: on_reboot is `restart`.
# shellcheck disable=SC1091,SC2154,SC2016
. "$(dirname "$0")/lib/hosts.sh"
action=destroy; [ "$1" != control ] || action=restart
host a; TABLE="socket = '$W/b.sock'" host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
FILL=64 boot a web "" "<on_reboot>$action</on_reboot><pm><suspend-to-mem enabled='yes'/></pm>$BY_LIBVIRT"; fleet a b; throttle a 20mbit
# A guest that sleeps leaves a waking vector in ACPI's FACS. Without one its firmware reboots at any wake-up, which rightly ends this domain.
await 30 advances a web || fail "it does not boot"
ram=$(v a qemu-monitor-command web --hmp 'gpa2hva 0' | grep -o '0x[0-9a-f]*' | tail -n 1)
kib=$(v a dominfo web | awk '/^Max memory/ { print $3 }')
python3 - "$(qemu_pid a web)" "$ram" "$kib" <<'EOF' || fail "no waking vector"
import os, sys
memory, ram = os.open(f"/proc/{sys.argv[1]}/mem", os.O_RDWR), int(sys.argv[2], 16)
last_mib = ram + (int(sys.argv[3]) << 10) - (1 << 20)
facs = last_mib + os.pread(memory, 1 << 20, last_mib).index(b"FACS\x40\0\0\0")
os.pwrite(memory, b"\xf4\xeb\xfd", ram + 0x600)  # hlt, for ever
os.pwrite(memory, (0x600).to_bytes(4, "little"), facs + 12)
EOF
await 60 listed web; decant vm migrate web --to b --no-wait || fail "no move"
await 60 phase active || fail "no precopy"
# 306 is Finish.
echo "306: kill -9 $(qemu_pid b web)" >"$W/steps"
# The write by which a guest enters ACPI's S3.
v a qemu-monitor-command web --hmp 'o /h 0x604 0x2400'; await 20 eval 'state a web | grep -q pmsuspended' || fail "it does not sleep"
throttle a 10gbit; await 60 phase failed || fail "the move does not fail"
sleep 8; decant migration show web | head -n 4; echo "a: $(state a web); b: $(state b web)"
! state a web | grep -q 'shut off' || bug "the guest never ran on b, and decant's reset has ended it on a"
await 30 runs a web || bug "it is not awake on a"
await 30 eval 'v a qemu-monitor-command web --hmp "info registers" | grep -q "^CS =0060"' || bug "it has not reached its waking vector"
if [ $action = destroy ]; then
    v a qemu-monitor-command web --hmp system_reset
    await 30 eval 'state a web | grep -q "shut off"' || bug "a reset no longer ends it"
fi
fine "it lives on a"
