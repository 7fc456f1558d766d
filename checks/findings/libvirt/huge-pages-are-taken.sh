#!/bin/bash
# A guest on huge pages is bound to NUMA node 1, where its destination has just room for it. During its precopy another program takes
# huge pages of that node, as a domain or a DPDK switch does when it starts. The move is then sent to postcopy.
# The guest's pages should not be there to take. The control takes pages of node 0. It runs in an emulated machine.
# shellcheck disable=SC2016 # `await` evaluates its command anew each time.
# shellcheck source=lib/two-nodes.sh
. "$(dirname "$0")/lib/two-nodes.sh"
# shellcheck source=lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
gcc -m32 -O2 -ffreestanding -fno-pic -fno-stack-protector -mno-sse -nostdlib -static -Wl,-N,-Ttext=0x100000,--build-id=none \
    -I "$PWD/checks/findings/files" -o "$W/shared/guest" "$LIB/toucher.c" 2>"$W/gcc.log" || fail gcc
pool() { echo "/sys/devices/system/node/node$1/hugepages/hugepages-2048kB"; }
# The two hosts share this kernel. Node 1 has 160 MiB for each, and node 0 has 64 MiB for b.
echo 32 >"$(pool 0)/nr_hugepages"; echo 160 >"$(pool 1)/nr_hugepages"
mkdir -p /dev/hugepages; mount -t hugetlbfs huge /dev/hugepages; host a; host b
cat >"$W/db.xml" <<END
<domain type='qemu'><name>db</name><memory unit='MiB'>160</memory><numatune><memory mode='strict' nodeset='1'/></numatune>
  <memoryBacking><hugepages><page size='2048' unit='KiB'/></hugepages><access mode='shared'/></memoryBacking>
  <os><type arch='x86_64' machine='pc-q35-10.0'>hvm</type><kernel>/srv/vms/guest</kernel></os>
  <devices><controller type='usb' model='none'/><memballoon model='none'/>
  <serial type='unix'><source mode='bind' path='/var/lib/libvirt/qemu/db.sock'/><log file='/var/log/libvirt/qemu/db.console' append='on'/></serial></devices></domain>
END
{ on a virsh -q define "$W/db.xml" >/dev/null && on a virsh -q start db && await 200 grep -q tick "$W/a/var/log/libvirt/qemu/db.console"; } || fail boot
# Keeps a's pages from going to b when a's QEMU ends.
exec 8<"$(find "/proc/$(qemu_pid a db)/fd" -lname "/dev/hugepages/*" | head -n 1)" || fail "a's RAM"
fleet a b; await 120 listed db || fail "it is not listed"
# This machine is slow, so a command can time out.
await 300 eval 'decant vm migrate db --to b --streams 2 --bandwidth 1mbit --no-wait; grep -q "migration began" "$W/a-agent.log"' || fail "no precopy"
sleep 3; echo "in precopy, node 1 has $(cat "$(pool 1)/free_hugepages") free pages"
python3 - "$([ "$1" = control ] && echo 0 || echo 1)" "$W/taken" <<'END' &
import ctypes, mmap, sys, time
SET_MEMPOLICY, BIND, HUGETLB = 238, 2, 0x40000
ctypes.CDLL(None).syscall(SET_MEMPOLICY, BIND, ctypes.byref(ctypes.c_ulong(1 << int(sys.argv[1]))), 64)
pages = mmap.mmap(-1, 48 << 20, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | HUGETLB)
for at in range(0, 48 << 20, 2 << 20): pages[at] = 1
open(sys.argv[2], "w"); time.sleep(999)
END
other=$!; await 30 test -e "$W/taken" || echo "the other program has got no pages"
await 40 decant migration postcopy db || fail "no postcopy: $(decant migration show db)"
ended() { grep "migration is \(failed\|completed\)" "$W/controller.log"; }
stalled() { decant migration show db | grep -E "no progress for ([6-9][0-9]|[0-9]{3}) s"; }
await 240 eval 'ended || stalled'; ended | cut -c-400
if ! ended >/dev/null; then
    { stalled && [ "$(cat "$(pool 1)/free_hugepages")" = 0 ]; } || fail "the move is slow"
    kill $other; await 120 ended || fail "it does not end once the pages are free"; ended | cut -c-200
    bug "the guest's huge pages were given away; it stood in postcopy for over a minute, until the other program was ended"
fi
ended | grep -q completed || { runs a db && grep -q "is full" "$W/controller.log" && fine "the guest has stayed"; fail "the move has failed"; }
await 60 grep -q tick "$W/b/var/log/libvirt/qemu/db.console" || fail "it does not tick on b"
sleep 10; grep "WARN" "$W/b-agent.log" | tail -n 2 | cut -c-300
python3 -c "import socket, sys, time; s = socket.socket(socket.AF_UNIX); s.connect(sys.argv[1]); s.send(b'x'); time.sleep(3)" "$W/b/var/lib/libvirt/qemu/db.sock"
await 60 eval 'grep -q touched "$W/b/var/log/libvirt/qemu/db.console" || ! runs b db'
grep -q touched "$W/b/var/log/libvirt/qemu/db.console" && fine "the guest has used all its RAM on b"
tail -n 1 "$W/b/var/log/libvirt/qemu/db.log"
bug "the move completed, and when the guest used its own RAM it was: $(state b db)"
