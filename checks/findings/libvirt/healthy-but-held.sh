#!/bin/bash
# healthy-but-held.sh CASE [engine]: in libvirt's own migration, b's QEMU has the guest's very disks open, and so must resume it.
#   none      nothing changes
#   replaced  in precopy, a new release of its ISO is renamed over the old one, which both QEMUs keep open
#   removed   in precopy, that ISO is deleted
#   ejected   the ISO is ejected just before libvirt's migration begins
#   hook      b's `migrate` hook points the disk at another mount of the same storage
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = \"$W/a.sock\"" host a
if [ "$1" = hook ]; then
    mkdir -p "$W"/b/etc/libvirt/hooks "$W"/{empty,work} "$W/b/var/fast"
    printf '#!/bin/sh\n[ "$2" != migrate ] || sed s,/srv/vms/web.qcow2,/var/fast/web.qcow2,\n' >"$W/b/etc/libvirt/hooks/qemu"; chmod 755 "$W/b/etc/libvirt/hooks/qemu"
fi
host b
[ "$1" != hook ] || on b mount -nt overlay -o "index=off,lowerdir=$W/empty,upperdir=$W/shared,workdir=$W/work" server /var/fast || fail mount
touch "$W/steps"; python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
iso=$W/shared/cd.iso; truncate -s 1M "$iso" "$iso.new"
FILL=100 boot a web "$(disk /srv/vms/web.qcow2)<disk type='file' device='cdrom'><source file='/srv/vms/cd.iso'/><target dev='sda' bus='sata'/></disk>" \
    "$([ "$2" = engine ] || echo '<iothreads>1</iothreads>')"
fleet a b; await 60 listed web || fail "web is not listed"
# 305 is Perform.
[ "$1" != ejected ] || echo "305: nsenter -t ${INIT[a]} -m -n -u virsh -q change-media web sda --eject --live --force" >"$W/steps"
decant vm migrate web --to b --no-wait --bandwidth 200mbit || fail "the order"
if [[ $1 = replaced || $1 = removed ]]; then
    await 120 eval 'ls -l /proc/$(qemu_pid b web)/fd | grep -q cd.iso' && runs a web || fail "no precopy"
    if [ "$1" = replaced ]; then mv "$iso.new" "$iso"; else rm "$iso"; fi
fi
is_held() { decant --json migration list | grep '"resume_error": *"'; }
await 120 eval 'runs b web || is_held || phase failed' || fail "it has not arrived"
await 20 eval 'runs b web || runs a web' || bug "the guest runs nowhere: a $(state a web), b $(state b web), $(is_held)"
decant migration list; grep 'giving the VM back' "$W/b-agent.log"
fine "it runs"
