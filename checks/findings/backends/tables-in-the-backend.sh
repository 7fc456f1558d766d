#!/bin/bash
# tables-in-the-backend.sh nbd|vdi|monitor|own [control]: each host's qemu-storage-daemon serves a vhost-user disk from one shared image: qcow2 behind an NBD server, or a VDI file.
# With `monitor` that VDI file is opened by the daemon's monitor, and is not on its command line.
# With `own` the daemon is raw, and each host's NBD server opens the qcow2 file, at that host's name.
# The guest writes and flushes 1 MiB, and then reads it again and again. The control's image is raw, and must move.
# shellcheck disable=SC1091,SC2015,SC2016,SC2034,SC2086
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
TABLE="vouched_servers = ['/run/vda']"; host a; host b
format=qcow2; [[ $1 = nbd || $1 = own ]] || format=vdi; [ "$2" != control ] || format=raw
on a qemu-img create -q -f $format /srv/vms/disk 16M
file=file.driver=file,file.filename=/srv/vms/disk,file.locking=off
if [ $1 = nbd ]; then
    [ $format = raw ] || truncate -s 32M "$W/shared/disk"
    qemu-nbd -f raw -t -e 4 -b 10.9.0.1 "$W/shared/disk" & disown; await 10 on a qemu-img info nbd://10.9.0.1 || fail "no NBD server"
    file=file.driver=nbd,file.server.type=inet,file.server.host=10.9.0.1,file.server.port=10809
fi
for h in a b; do
    if [ $1 = monitor ]; then
        daemon $h backend qemu-storage-daemon --chardev socket,id=monitor,path=/run/qmp,server=on,wait=off --monitor monitor --blockdev node-name=file,${file//file./}
        await 10 on $h python3 -c "import json, socket
monitor = socket.socket(socket.AF_UNIX); monitor.connect('/run/qmp'); monitor = monitor.makefile('rw'); monitor.readline()
export = {'type': 'vhost-user-blk', 'id': 'disk', 'node-name': 'disk', 'addr': {'type': 'unix', 'path': '/run/vda'}, 'writable': True}
for command, arguments in ('qmp_capabilities', {}), ('blockdev-add', {'driver': '$format', 'node-name': 'disk', 'file': 'file'}), ('block-export-add', export):
    print(json.dumps({'execute': command, 'arguments': arguments}), file=monitor, flush=True); assert 'return' in monitor.readline()" || fail "no monitor"
    elif [ $1 = own ]; then
        daemon $h nbd qemu-nbd -t -e 4 -b ${ADDRESS[$h]} --image-opts driver=$format,$file; await 10 on $h qemu-img info nbd://$h || fail "no NBD server"
        daemon $h backend qemu-storage-daemon --blockdev node-name=disk,driver=nbd,server.type=inet,server.host=$h,server.port=10809 --export vhost-user-blk,id=disk,node-name=disk,addr.type=unix,addr.path=/run/vda,writable=on
    else
        daemon $h backend qemu-storage-daemon --blockdev node-name=disk,driver=$format,$file --export vhost-user-blk,id=disk,node-name=disk,addr.type=unix,addr.path=/run/vda,writable=on
    fi
    await 10 on $h chmod 666 /run/vda || fail "no backend"
done
cp target/guests/devices.kernel "$W/shared/kernel"; mkdir "$W/root"
cat >"$W/root/own" <<'END'
#!/bin/busybox sh
/bin/busybox --install -s /bin; mount -t devtmpfs dev /dev; mount -t proc proc /proc
cat /drivers/base | while read -r module; do insmod $module 2>/dev/null; done
yes data | dd of=/dev/vda bs=4096 count=256 iflag=fullblock conv=fsync 2>/dev/null
while :; do echo "tick $(dd if=/dev/vda bs=1M count=1 iflag=direct 2>/dev/null | grep -c data) lines"; sleep 0.3; done
END
chmod +x "$W/root/own"
{ cat target/guests/devices.initrd; (cd "$W/root" && echo own | "$OLDPWD/target/guests/nested/busybox" cpio -o -H newc 2>/dev/null); } >"$W/shared/initrd"
MIB=256 OS="<initrd>/srv/vms/initrd</initrd>" FILL="console=ttyS0 quiet rdinit=/own" xml web "<disk type='vhostuser'><driver type='raw' queues='1'/><source type='unix' path='/run/vda'/><target dev='vda' bus='virtio'/></disk>" \
    "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>" | sed s,vms/guest,vms/kernel, >"$W/domain.xml"
v a define "$W/domain.xml" && v a start web && await 45 grep -q tick "$W/a/var/log/libvirt/qemu/web.console" || fail "no guest"
last() { grep -a 'tick.*lines' "$W/$1/var/log/libvirt/qemu/web.console" | tail -n 1 | tr -d '\r'; }
before=$(last a); fleet a b; migrate web b
if ! runs b web; then
    [ $format != raw ] || bug "a raw image is refused: $(cat "$W/outcome")"
    cause="driver .$format., which is not raw"; [ $1 != own ] || cause="NBD server on its own host"
    runs a web && grep -q "$cause" "$W/outcome" || fail "the move"; fine "it is refused"
fi
await 15 advances b web || fail "the guest stands"; sleep 2
[ "$before" = "$(last b)" ] || bug "what the guest wrote and flushed is gone: '$before' on a, '$(last b)' on b"; fine "$before"
