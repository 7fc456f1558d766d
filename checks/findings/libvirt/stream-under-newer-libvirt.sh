#!/bin/bash
# stream-under-newer-libvirt.sh drain|proxy: QEMU's stream, under a libvirt whose Begin activates every block node.
export SUITE=forky
export TRUST=1
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/hosts.sh"
[ "$1" != proxy ] || export COMMON=$PROXY
host a; host b; FILL=32 boot a web "$(disk /srv/vms/web.qcow2)<sound model='ich9'/>" "$BY_LIBVIRT"
if [ "$1" = proxy ]; then
    by_proxy web
else
    fleet a b; await 20 listed web || fail "web is not listed"
    decant host drain a --wait-blocked --timeout 60s || bug "a is not drained after 60 s"
fi
{ runs b web && await 20 advances b web; } || bug "it cannot move"
fine "it moved"
