#!/bin/bash
# `virsh blockresize` once the destination's QEMU has read the disk's size. Either libvirt refuses that, for the move's
# job, or that QEMU must not get the guest.
# domains/resized-in-setup.sh shows what it would do to Linux.
# With `lun`, QEMU reaches the disk by iSCSI.
[ "$1" != lun ] || export SUITE=trixie+storage
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
mkdir -p "$W/b/etc/libvirt/hooks"
printf '%s\n' '#!/bin/sh' "[ \$2 != started ] || { touch $W/started; until [ -e $W/resized ]; do sleep 0.05; done; }" >"$W/b/etc/libvirt/hooks/qemu"
chmod +x "$W/b/etc/libvirt/hooks/qemu"
host a; host b
if [ "$1" = lun ]; then
    host c; source=$(on c "$LIB/serve-disk" 10.9.0.4 iscsi web 16) || fail "no target"
    for h in a b; do "$LIB/serve-disk" 10.9.0.4 secrets | on $h sh >/dev/null 2>&1; done
    boot a web "<disk type='network'><driver type='raw' cache='none'/>$source<target dev='vda' bus='virtio'/></disk>"
else
    boot a web "$(disk /srv/vms/web.qcow2)"
fi
fleet a b; await 60 listed web || fail "web is not listed"
decant vm migrate web --to b & move=$!
await 60 test -e "$W/started" || fail "the hook"
lun="tgtadm --lld iscsi --tid 1 -m logicalunit --lun 1"
[ "$1" != lun ] || on c sh -ec "truncate -s 64M /var/iscsi/web; $lun -o delete; $lun -o new -b /var/iscsi/web" || fail tgtadm
v a blockresize web vda 64M >"$W/resize" 2>&1 & resize=$!
await 60 eval "! kill -0 $resize || v a domjobinfo web | grep -q Unbounded" || fail "blockresize"
# Long enough for a resize that nothing holds back. One that waits for the job fails either way.
sleep 2; touch "$W/resized"; wait $move
if ! wait $resize; then
    # It waited for the move's job: in vain, or until the domain had gone.
    grep -qE 'state change lock|domain is not running|Domain not found' "$W/resize" || fail "blockresize: $(cat "$W/resize")"
    runs a web || runs b web || bug "the guest does not run"
    fine "the resize was refused"
fi
! runs b web || bug "the guest went to a QEMU that has the disk's old size"
runs a web || bug "the guest does not run"
fine "the move failed"
