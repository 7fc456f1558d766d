#!/bin/bash
# The proxy's caller moves a domain by QEMU's stream. A disk snapshot, as a backup takes, is asked for just before the move's first Begin.
# The guest then writes. Wherever it runs afterwards, it must read that write.
# shellcheck disable=SC1091
. "$(dirname "$0")/lib/hosts.sh"
TABLE="$PROXY
socket = '$W/relay.sock'" host a; TABLE=$PROXY host b
touch "$W/steps"; python3 "$LIB/relay.py" "$W/relay.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
boot a web "$(disk /srv/vms/web.qcow2)" "$BY_LIBVIRT"
io='qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend'
cat >"$W/backup" <<END
virsh -q snapshot-create-as web --disk-only --no-metadata --diskspec vda,file=/srv/vms/top.qcow2 &&
    virsh -q qemu-monitor-command --hmp web '$io "write -f -P 0x55 0 1M"' && touch $W/written
END
echo "302: nsenter -t ${INIT[a]} -m sh $W/backup" >"$W/steps"
by_proxy web
[ -e "$W/written" ] || fail "no snapshot"
now=a; ! runs b web || now=b
await 60 runs $now web || fail "it runs nowhere"
echo "it runs on $now, with $(v $now domblklist web | xargs)"
v $now qemu-monitor-command --hmp web "$io \"read -v 0 16\"" >/dev/null
log=$W/$now/var/log/libvirt/qemu/web.log
await 30 grep -aq '^00000000:' "$log" || fail "cannot read the disk"
grep -a '^00000000:' "$log"
grep -aq '^00000000:  55 55' "$log" || bug "the call has succeeded, and the guest runs on the snapshot's base, without what it has written since"
fine "the guest has its write"
