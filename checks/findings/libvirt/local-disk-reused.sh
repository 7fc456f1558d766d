#!/bin/bash
# A domain leaves its local disk behind, and someone gives that file its name back and puts other data into it. The domain must not come back over it.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
file=/var/lib/libvirt/images/web.qcow2
HOST=b disk $file >/dev/null
boot a web "$(disk $file)"
fleet a b; await 60 listed web || fail "web is not listed"
decant vm migrate web --to b && await 60 listed web || fail "the first move"
await 60 compgen -G "$W/a$file.decant-old-*" || bug "the file is never set aside"
mv "$W/a$file".decant-old-* "$W/a$file"
on a qemu-io -c 'write -P 0xab 0 1M' $file >/dev/null || fail qemu-io
migrate web a
! runs a web || bug "the other data was overwritten"
grep -q 'holds other data' "$W/outcome" || fail "the move failed for another reason"
fine "the move back was refused"
