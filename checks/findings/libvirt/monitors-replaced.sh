#!/bin/bash
# The proxy's caller gives the destination a monitor of Ceph's that the source's XML lacks, and no other, as Nova does once the old are gone.
export SUITE=trixie+storage
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
for h in a b c; do TABLE=$PROXY host $h; done
on c ip addr add 10.9.0.5/24 dev eth0
on c "$LIB/serve-disk" 10.9.0.4 rbd web 16 >"$W/source" 2>"$W/ceph.log" || fail "no Ceph"
for h in a b; do "$LIB/serve-disk" 10.9.0.4 secrets | on $h sh >/dev/null 2>&1; done
on c sh -ec 'cd /run; ceph mon getmap -o map; mkdir /var/lib/ceph/mon/ceph-b
    ceph-mon --mkfs -i b --monmap map --keyring /etc/ceph/ceph.keyring; ceph-mon -i b --public-addr 10.9.0.5' >>"$W/ceph.log" 2>&1 || fail "no new monitor"
# shellcheck disable=SC2317,SC2329 # `await` calls it.
has_joined() { on c ceph quorum_status | grep 'quorum":\[0,1\]'; }
await 120 has_joined || fail "the new monitor has not joined"
FILL='D 16' boot a web "<disk type='network'><driver type='raw' cache='writeback'/>$(sed "s|<host [^>]*3300'/>||" "$W/source")
    <target dev='vda' bus='virtio'/><address type='pci' bus='0' slot='16'/></disk>"
v a dumpxml --migratable web | sed s/10.9.0.4/10.9.0.5/ >"$W/new.xml"
by_proxy web --persistent --undefinesource --xml "$W/new.xml" --persistent-xml "$W/new.xml"
await 60 advances b web || bug "the guest has not moved"
! grep 'BAD\|DISK' "$W/b/var/log/libvirt/qemu/web.console" || bug "the guest has found its memory or its disk wrong"
fine "the guest has moved, and has the new monitor"
