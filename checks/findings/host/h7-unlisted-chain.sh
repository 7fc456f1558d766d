#!/bin/bash
# As h7-upgrade-strands.sh, with no need of the first release. While the agent is away, its QEMU is replaced by one like that
# release's, which runs as root and follows the header of its image.
. "$(dirname "$0")/lib.sh"
start_fleet; ticker_disk "$W/vms/base"
qemu-img convert -O qcow2 "$W/vms/base" "$W/vms/overlay" || setup_failed "this needs qemu-img"
boot vm a 32MiB "{\"path\":\"$W/vms/overlay\",\"format\":\"qcow2\",\"cache\":\"writeback\"}"
old=$(qemus vm); ram=$(ram_of "$old"); record=$(find "$W/a" -name process); home=${record%/*}
stop a; kill -9 "$old"; within 60 is_gone "$old"
qemu-img create -q -f qcow2 -F raw -b "$W/vms/base" "$W/vms/overlay" || setup_failed "no overlay"
echo '__attribute__((constructor)) void start(void) { syscall(323 /* userfaultfd */, 04000 /* O_NONBLOCK */); }' |
    cc -include unistd.h -shared -fPIC -xc - -o "$W/preload.so" || setup_failed "no library"
socket=$(find "$home" -type s); rm -f "$socket" "$home/state"
LD_PRELOAD=$W/preload.so qemu-system-x86_64 -nodefaults -display none -name vm -global apic-common.vapic=off -accel tcg \
    -machine pc-q35-10.0,memory-backend=ram,smm=off -cpu qemu64,enforce,vmx=off,svm=off -m 32M \
    -object "memory-backend-file,id=ram,mem-path=$ram,size=32M,share=on,align=2M" -qmp "unix:$socket,server=on,wait=off" \
    -chardev "file,id=console,path=$(find "$W/a" -name console),append=on" -serial chardev:console \
    -blockdev "driver=qcow2,node-name=disk0,file.driver=file,file.filename=$W/vms/overlay" -device virtio-blk-pci,drive=disk0,bootindex=1 &
new=$!; disown
within 60 ticks vm || setup_failed "the old QEMU did not boot"
python3 - "$socket" <<'END' || setup_failed "the monitor"
import json, socket, sys
monitor = socket.socket(socket.AF_UNIX); monitor.connect(sys.argv[1]); lines = monitor.makefile("rw")
wanted = [{"capability": it, "state": True} for it in ("events", "x-ignore-shared", "late-block-activate")]
for name, arguments in ("qmp_capabilities", {}), ("migrate-set-capabilities", {"capabilities": wanted}):
    print(json.dumps({"execute": name, "arguments": arguments}), file=lines, flush=True)
    next(line for line in lines if "return" in json.loads(line))
END
echo "$new $(cut -d' ' -f22 /proc/$new/stat) $(cat /proc/sys/kernel/random/boot_id)" >"$record"
agent a
# The controller may not have heard from it yet.
move() { decant vm migrate vm --to "$1" >"$W/out" 2>&1 || ! grep -q 'does not answer\|has settled\|busy with another migration' "$W/out"; }
for to in b a; do
    within 60 state_is vm running && within 60 move $to || setup_failed "the VM is not listed"
    grep -q ' completed' "$W/out" || bug "a VM of the first release cannot move to $to: $(tail -n 2 "$W/out")"
done
within 60 ticks vm || bug "the guest stands still"
fixed "it moved there and back"
