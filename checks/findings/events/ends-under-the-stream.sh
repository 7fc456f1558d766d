#!/bin/bash
# ends-under-the-stream.sh [control] [shared]: a domain with checkpoints is stopped gracefully while QEMU's stream carries it.
# At its next start each must be sound, and have every write since. Its image lists `monday`, but not yet `tuesday`.
# Its disk is local, unless `shared`. In the control the engine carries it.
# shellcheck disable=SC2015 # Each `||` is for the failure of any command before it.
export TRUST=1
# Only libvirt 12 has the stream carry a shared disk's bitmaps.
[[ $* != *shared ]] || export SUITE=${SUITE:-forky}
. checks/findings/events/lib.sh
[ "$1" = control ] || CARRIER_MARK=$BY_LIBVIRT
IMAGE=/var/lib/libvirt/images/web.qcow2; [[ $* != *shared ]] || IMAGE=/srv/vms/web.qcow2
set_up "" ""
write() { v a qemu-monitor-command --hmp web "qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend \"write $1 64k\"" >/dev/null || fail "the write"; }
# Each bitmap's name, its dirty bytes, and whether it is broken.
bitmaps() {
    v a qemu-monitor-command web '{"execute": "query-named-block-nodes", "arguments": {"flat": true}}' | python3 -c 'import json, sys
print(*sorted("{name}:{count}".format(**it) + ":broken" * it.get("inconsistent", 0) for node in json.load(sys.stdin)["return"] for it in node.get("dirty-bitmaps", [])))'
}
# shellcheck disable=SC2317 # It is called by name.
are_sound() { [ "$(bitmaps)" = "monday:196608 tuesday:131072" ]; }
v a checkpoint-create-as web monday >/dev/null && v a 'destroy --graceful web; start web' >/dev/null || fail "the checkpoint"
write 1M; v a checkpoint-create-as web tuesday >/dev/null || fail "the second checkpoint"
write 2M; await 30 advances a web
# A hold would stop the disk's copy too, and QEMU waits for that as it ends.
hold_at precopy
[ "$1" = control ] || await 60 eval "v a qemu-monitor-command web query-migrate | grep -q '\"status\":\"active\"'" || fail "no stream"
write 3M; v a destroy --graceful web >/dev/null || fail "the stop"
finish_move
v a start web >/dev/null || fail "the start"
await 30 are_sound || bug "a checkpoint's bitmap is broken: $(bitmaps)"
v a destroy --graceful web >/dev/null && on a qemu-img info "$IMAGE" >"$W/info" || fail "the last stop"
grep -q monday "$W/info" && grep -q tuesday "$W/info" && ! grep -Eq 'in-use|decant' "$W/info" || bug "the image's bitmap is broken: $(cat "$W/info")"
fine "the checkpoints are sound"
