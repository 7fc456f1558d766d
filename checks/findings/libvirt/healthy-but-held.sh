#!/bin/bash
# healthy-but-held.sh CASE [engine]: in libvirt's own migration or the engine's, b's QEMU has the guest's very disks open, and so must resume it.
#   none      nothing changes
#   replaced  as the move begins to send, a new release of its ISO is renamed over the old one, which both QEMUs keep open
#   early     the same once b's QEMU has started
#   removed   once b's QEMU has started, that ISO is deleted
#   ejected   the ISO is ejected just before libvirt's migration begins
#   hook      b's `migrate` hook points the disk at another mount of the same storage
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = \"$W/a.sock\"" host a
iso=$W/shared/cd.iso; truncate -s 1M "$iso" "$iso.new"
hook() { mkdir -p "$W"/b/etc/libvirt/hooks; printf '#!/bin/sh\n[ "$2" != %s ] || { %s; }\n' "$@" >"$W/b/etc/libvirt/hooks/qemu"; chmod 755 "$W/b/etc/libvirt/hooks/qemu"; }
done="touch $W/changed"; touch "$W/steps"
# 302 is Begin, 305 Perform, and 34 pauses.
case $1 in
    none) $done ;;
    replaced | early | removed)
        if [ "$1" != removed ]; then change="mv $iso.new $iso && $done"; else change="rm $iso && $done"; fi
        if [ "$2" = engine ]; then echo "34: $change" >"$W/steps"; elif [ "$1" = replaced ]; then echo "305: $change" >"$W/steps"; else hook started "$change"; fi ;;
    ejected) echo "302: nsenter -t ${INIT[a]} -m -n -u virsh -q change-media web sda --eject --live --force >/dev/null && $done" >"$W/steps" ;;
    hook) mkdir -p "$W"/{empty,work} "$W/b/var/fast"; hook migrate "sed s,/srv/vms/web.qcow2,/var/fast/web.qcow2, && $done" ;;
esac
host b
[ "$1" != hook ] || on b mount -nt overlay -o "index=off,lowerdir=$W/empty,upperdir=$W/shared,workdir=$W/work" server /var/fast || fail mount
python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
boot a web "$(disk /srv/vms/web.qcow2)<disk type='file' device='cdrom'><source file='/srv/vms/cd.iso'/><target dev='sda' bus='sata'/></disk>" \
    "$([ "$2" = engine ] || echo "$BY_LIBVIRT")"
fleet a b; await 60 listed web || fail "web is not listed"
decant vm migrate web --to b --no-wait || fail "the order"
is_held() { decant --json migration list | grep '"resume_error": *"'; }
await 120 eval 'runs b web || is_held || phase failed' || fail "it has not arrived"
[ -e "$W/changed" ] || fail "nothing has changed"
await 60 eval 'runs b web || phase failed'
runs b web || bug "the guest does not run on b: a $(state a web), b $(state b web), $(is_held)"
fine "it runs on b"
