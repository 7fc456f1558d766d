#!/bin/bash
# A domain leaves its local disk behind, and someone puts other data into that file. The domain must not come back over it.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
file=/var/lib/libvirt/images/web.qcow2
HOST=b disk $file >/dev/null
boot a web "$(disk $file)"
fleet a b; await 60 listed web || fail "web is not listed"
decant vm migrate web --to b && await 60 listed web || fail "the first move"
# An earlier release keeps no claims.
claims=$W/a/var/lib/libvirt/decant/claims.json
[ ! -e "$claims" ] || await 60 grep -q '"sealed": [0-9]' "$claims" || bug "the file is never sealed"
on a qemu-io -c 'write -P 0xab 0 1M' $file >/dev/null || fail qemu-io
migrate web a
! runs a web || bug "the other data was overwritten"
grep -q 'holds other data' "$W/outcome" || fail "the move failed for another reason"
fine "the move back was refused"
