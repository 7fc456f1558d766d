#!/bin/bash
# A domain with a local disk and a checkpoint, which has been restarted since, leaves a and comes back, as in a rollout.
# With `control`, the file that it left on a is removed first.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; file=/var/lib/libvirt/images/web.qcow2
boot a web "$(disk $file)"
v a checkpoint-create-as web monday >/dev/null && v a destroy web >/dev/null && v a start web >/dev/null || fail "checkpoint"
fleet a b; migrate web b; await 60 listed web 'b *running' || fail "it did not move"
[ "$1" != control ] || rm "$W/a$file"
migrate web a; grep -h -m 1 Bitmap "$W/a/var/log/libvirt/qemu/web.log"
runs a web || bug "it cannot come back: $(grep -e '->' "$W/outcome" | tail -n 1)"
fine "it came back"
