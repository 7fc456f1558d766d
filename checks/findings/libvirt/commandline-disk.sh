#!/bin/bash
# A domain has a disk by <qemu:commandline>. b has another file at its path, or with `control` the same, and that is vouched for. The guest must not move onto another disk.
# With `wrapper`, a script in <emulator> adds that disk.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
image=/var/lib/libvirt/images/disk0.raw
[ "$1" != control ] || image=/srv/vms/disk0.raw TABLE='vouched_servers = ["if=none,id=d,format=raw,file=/srv/vms/*"]'
host a; host b
for h in a b; do on $h sh -c "truncate -s 16M $image; chmod 666 $image"; done
arguments=$(printf "<qemu:arg value='%s'/>" -drive "if=none,id=d,format=raw,file=$image" -device virtio-blk-pci,drive=d,bus=pcie.0,addr=0x10)
more="<qemu:commandline xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>$arguments</qemu:commandline>"
if [ "$1" = wrapper ]; then
    EMULATOR=/srv/vms/qemu-system-x86_64 more=
    cat >"$W/shared/qemu-system-x86_64" <<END
#!/bin/sh
case "\$*" in *guest=web*) set -- "\$@" -drive if=none,id=d,format=raw,file=$image -device virtio-blk-pci,drive=d,bus=pcie.0,addr=0x10 ;; esac
exec /usr/bin/qemu-system-x86_64 "\$@"
END
    chmod 755 "$W/shared/qemu-system-x86_64"
fi
FILL="D 16" boot a web "" "$more"
fleet a b; await 60 listed web || fail "not listed"; sleep 3
! grep DISK "$W/a/var/log/libvirt/qemu/web.console" || fail "its disk does not work"
decant host drain a --dry-run; timeout 120 decant host drain a 2>&1 | tail -n 2
runs b web || { [ "$1" != control ] && fine "it stayed"; bug "it does not move, though its disk is vouched for"; }
if [ "$1" = wrapper ]; then await 60 grep -q DISK "$W/b/var/log/libvirt/qemu/web.console"; else advances b web && advances b web || fail "it hangs on b"; fi
! grep -m 3 DISK "$W/b/var/log/libvirt/qemu/web.console" || bug "a is drained, and the guest runs on another disk"
fine "it has its disk"
