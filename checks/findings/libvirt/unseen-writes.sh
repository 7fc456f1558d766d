#!/bin/bash
# unseen-writes.sh [carried] [by-stream]: b takes a shared disk that has a checkpoint, and loses power once that has been written to.
# An operator removes b, and resumes a's held copy. A backup from the checkpoint must be possible, and must have that write.
# With `carried` it runs libvirt 12, whose stream carries the bitmap.
[ "$1" != carried ] || export SUITE=forky
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b; image=/srv/vms/web.qcow2
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" hold 28 "$W/resumed" 2>/dev/null & disown
boot a web "$(disk $image)"
v a checkpoint-create-as web monday >/dev/null || fail "the checkpoint"
fleet a b; resolve=(decant vm resolve web --resume)
{ await 60 listed web && await 30 decant vm migrate web --to b --postcopy never --no-wait; } || fail "no move"
await 60 test -e "$W/resumed" || fail "it does not run on b"
v b qemu-monitor-command --hmp web 'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "write -f 8M 1M"' >/dev/null || fail "the write"
power_off b; await 90 decant host remove b || fail "b cannot be removed"
{ await 90 "${resolve[@]}" && await 60 runs a web; } || fail "it does not run on a again"
await 30 eval "v a qemu-monitor-command web query-named-block-nodes >$W/nodes && ! grep -q decant- $W/nodes" || bug "it keeps a bitmap or a node of decant's"
v a destroy --graceful web >/dev/null || fail "the stop"
on a qemu-nbd --fork --read-only --bitmap monday --socket /run/nbd $image || bug "the checkpoint has lost its bitmap"
on a qemu-img map --output=json --image-opts driver=nbd,path=/run/nbd,x-dirty-bitmap=qemu:dirty-bitmap:monday |
    jq -e 'any((.data | not) and .start <= 8388608 and .start + .length >= 9437184)' || bug "a backup would lack what was written on b"
fine "a backup has what was written on b"
