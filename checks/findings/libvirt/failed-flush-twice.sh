#!/bin/bash
# As failed-flush.sh, but the move is tried again once the file server has room. The kernel reports the lost write-back
# only once, and the guest has not been told yet.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
# This file server takes no marker and no lock.
TABLE='vouched_directories = ["/srv/vms/nfs"]'
host a; host b
head -c 16M /dev/zero | tr '\0' o >"$W/disk"; mkdir "$W/shared/nfs"
for h in a b; do
    exec {fd}<>/dev/fuse; on $h mount -ni -t fuse -o fd=$fd,rootmode=40000,user_id=0,group_id=0,allow_other nfs /srv/vms/nfs || fail mount
    python3 "$LIB/nfs.py" $fd "$W/disk" "$W/full" & exec {fd}>&-
done
boot a web "<disk type='file'><driver type='raw'/><source file='/srv/vms/nfs/disk'/><target dev='vda' bus='virtio'/></disk>"
fleet a b; await 20 listed web || fail "web is not listed"
# A request through the guest's own device. QEMU prints the result in its log.
io() { local log=$W/$1/var/log/libvirt/qemu/web.log n; n=$(wc -l <"$log")
    v $1 qemu-monitor-command --hmp web "qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend \"$2\"" | grep .
    sleep 0.5; tail -n +$((n + 1)) "$log" | grep -av 'ops;\|tainted'; }
touch "$W/full"; io a "write -P 0x4e 0 4096" | grep ^wrote || fail "the write"; io a "read -v 0 16"
for _ in 1 2; do
    migrate web b; rm -f "$W/full"
    ! runs b web || bug "the move completed, though a write was lost and the guest does not know"
    grep -q 'cannot flush' "$W/outcome" || fail "the move failed for another reason"
done
await 60 runs a web || bug "the guest was left paused"
fine "both moves failed, and the guest stayed"
