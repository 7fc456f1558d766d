# shellcheck shell=bash
# Sourced. The hosts of hosts.sh, with a Linux guest whose init is the caller's script.
# shellcheck source=hosts.sh
. "$(dirname "${BASH_SOURCE[0]}")/hosts.sh"
NESTED=$PWD/target/guests/nested
mkdir -p "$W/root/drivers"
# driver NAME: before `linux`, adds a driver that the lab's initrd lacks.
driver() {
    local module file
    PATH=$PATH:/usr/sbin modprobe -d "$NESTED" -S "$(ls "$NESTED/lib/modules")" --show-depends "$1" | awk '$1 == "insmod" && !seen[$2]++ { print $2 }' |
        while read -r module; do
            file=/drivers/$(basename "$module" .xz); "$NESTED/busybox" xzcat "$module" >"$W/root$file"; echo "$file"
        done >"$W/root/drivers/$1"
}
# linux DRIVERS SCRIPT: makes the kernel, and an initrd that has whatever is in $W/root.
linux() {
    cp target/guests/devices.kernel "$W/shared/kernel" || fail "run make guests"
    cat >"$W/root/own" <<END
#!/bin/busybox sh
/bin/busybox --install -s /bin; mount -t devtmpfs dev /dev; mount -t proc proc /proc; mount -t sysfs sys /sys
for driver in $1; do cat /drivers/\$driver; done | while read -r module; do insmod \$module 2>/dev/null; done
$2
END
    chmod +x "$W/root/own"
    { cat target/guests/devices.initrd; (cd "$W/root" && find . -type f | "$NESTED/busybox" cpio -o -H newc 2>/dev/null); } >"$W/shared/initrd"
}
# boot_linux HOST NAME DEVICES MORE
boot_linux() {
    OS="<initrd>/srv/vms/initrd</initrd>" FILL="console=ttyS0 quiet rdinit=/own" xml "${@:2}" | sed s,vms/guest,vms/kernel, >"$W/domain.xml"
    { v "$1" define "$W/domain.xml" && v "$1" start "$2" && await 100 grep -q tick "$W/$1/var/log/libvirt/qemu/$2.console"; } >/dev/null ||
        fail "no guest: $(tail "$W/$1/var/log/libvirt/qemu/$2".{console,log})"
}
