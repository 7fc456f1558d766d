# shellcheck shell=bash
# Sourced. The hosts of hosts.sh, with a guest that dirties its memory, its disk and its video memory: see load.c.
# shellcheck source=hosts.sh
. "$(dirname "${BASH_SOURCE[0]}")/hosts.sh"
gcc -m32 -O2 -mno-sse -ffreestanding -fno-pic -fno-stack-protector -nostdlib -static -Wl,--no-warn-rwx-segments,-N,-Ttext=0x100000,--build-id=none \
    -o "$W/shared/load" "$LIB/load.c" 2>"$W/gcc.log" || fail gcc
BARE="<controller type='usb' model='none'/><memballoon model='none'/>"
now() { date +%s%3N; }
# slot16 PATH: the qcow2 disk that the guest writes to.
slot16() { echo "<disk type='file'><driver type='qcow2' cache='none'/><source file='$1'/><target dev='vda' bus='virtio'/><address type='pci' bus='0' slot='16'/></disk>"; }
# load HOST NAME 'ARGUMENTS OF load.c' [DEVICES]
load() {
    FILL=$3 xml "$2" "$4$BARE" | sed 's|/srv/vms/guest|/srv/vms/load|' >"$W/$2.xml"
    { v "$1" define "$W/$2.xml" && v "$1" start "$2"; } >/dev/null || fail "start $2"
    await 120 grep -q tick "$W/$1/var/log/libvirt/qemu/$2.console" || fail "boot $2"
}
console() { cat "$W"/?/var/log/libvirt/qemu/"$1".console 2>/dev/null; }
# intact HOST NAME: the guest reads back all its memory and blocks, and has never seen a wrong one.
intact() {
    local scans; scans=$(console "$2" | grep -c scanned)
    v "$1" qemu-monitor-command "$2" --hmp "o /b 0x3ff $(printf %d "'s")" >/dev/null
    await 120 eval "sleep 0.2; [ \$(console $2 | grep -c scanned) -gt $scans ]" && ! console "$2" | grep -m 3 'BAD\|DISK'
}
# From now on, $W/stalls has each guest's longest stop, the worst first.
watch_stalls() { python3 "$LIB/stalls.py" "$W" & disown; }
