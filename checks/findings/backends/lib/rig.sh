# shellcheck shell=bash
# Sourced: libvirt's hosts, vhost-user backends for them, and a Linux guest that checks what it reads from one.
# The scripts that source this use its variables.
# shellcheck disable=SC2034,SC2015
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
SHARED_RAM="<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>"
TABLE="vouched_servers = ['/run/vda', '/run/files']"
# served_disk [DRIVER'S ATTRIBUTES]
served_disk() { echo "<disk type='vhostuser'><driver type='raw' queues='1' $1/><source type='unix' path='/run/vda'/><target dev='vda' bus='virtio'/></disk>"; }
# serve HOST BLOCKDEV [OPTION...]
serve() {
    daemon "$1" backend qemu-storage-daemon "${@:3}" --blockdev "node-name=disk,$2" \
        --export vhost-user-blk,id=disk,node-name=disk,addr.type=unix,addr.path=/run/vda,writable=on
    await 60 on "$1" chmod 666 /run/vda || fail "no backend on $1"
}
# serve_slowly HOST BYTES: serves what `reader` expects, at so many bytes a second.
serve_slowly() {
    [ -e "$W/shared/disk" ] || python3 -c "import sys; sys.stdout.buffer.write(b''.join((n + 1).to_bytes(8, 'little') * 512 for n in range(1024)))" >"$W/shared/disk"
    serve "$1" driver=throttle,throttle-group=slow,file.driver=file,file.filename=/srv/vms/disk,file.locking=off \
        --object "throttle-group,id=slow,x-bps-total=$2"
}
get_virtiofsd() { cp "${ROOT%/*}/trixie+backends/usr/libexec/virtiofsd" "$W/bin" || fail "run scripts/unpack-debian trixie+backends"; }
# boot_reader THREADS DEVICES MORE: `web` on a, which reads its first disk with so many threads.
boot_reader() {
    cp target/guests/devices.kernel "$W/shared/kernel" && mkdir "$W/root" || fail "run make guests"
    gcc -O2 -static -pthread -o "$W/root/reader" "$(dirname "$0")/lib/reader.c" 2>>"$W/gcc.log" || fail gcc
    cat >"$W/root/own" <<END
#!/bin/busybox sh
/bin/busybox --install -s /bin; mount -t devtmpfs dev /dev; mount -t proc proc /proc
cat /drivers/base /drivers/virtiomem | while read -r module; do insmod \$module 2>/dev/null; done
exec /reader /dev/vda 16 0 $1
END
    chmod +x "$W/root/own"
    { cat target/guests/devices.initrd; (cd "$W/root" && find . -type f | "$OLDPWD/target/guests/nested/busybox" cpio -o -H newc 2>/dev/null); } >"$W/shared/initrd"
    MIB=${MIB:-256} OS="<initrd>/srv/vms/initrd</initrd>" FILL="console=ttyS0 quiet rdinit=/own memhp_default_state=online_movable" xml web "$2" "$3" |
        sed s,vms/guest,vms/kernel, >"$W/domain.xml"
    v a define "$W/domain.xml" >/dev/null && v a start web >/dev/null && await 120 grep -q tick "$W/a/var/log/libvirt/qemu/web.console" || fail "no guest"
}
# reads_right HOST: each of its threads goes on there, and none has ever read wrong data.
reads_right() {
    await 60 advances "$1" web || bug "the guest's reads never return, after: $(cat "$W/outcome")"
    ! grep -a BAD "$W"/?/var/log/libvirt/qemu/web.console || bug "the guest has read wrong data"
}
# is_refused CAUSE: by the dry run and by the move, before any pause.
is_refused() {
    await 60 listed web || fail "web is not listed"
    decant vm migrate web --to b --dry-run >"$W/dry" 2>&1
    migrate web b
    runs a web && grep -q -- "$1" "$W/outcome" || bug "it is not refused: $(cat "$W/outcome")"
    grep -q -- "$1" "$W/dry" || bug "the dry run does not say so: $(cat "$W/dry")"
}
