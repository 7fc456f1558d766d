#!/bin/bash
# ends-under-the-stream.sh [control]: a domain with a checkpoint on a local disk is stopped gracefully while QEMU's stream carries it.
# Its checkpoint must be sound at its next start. In the control the engine carries it.
# shellcheck disable=SC2015 # Each `||` is for the failure of any command before it.
export TRUST=1
. checks/findings/events/lib.sh
[ "$1" = control ] || CARRIER_MARK=$BY_LIBVIRT
IMAGE=/var/lib/libvirt/images/web.qcow2 set_up "" ""
v a checkpoint-create-as web monday >/dev/null && v a 'destroy --graceful web; start web' >/dev/null || fail "the checkpoint"
await 30 advances a web; hold_at precopy
v a destroy --graceful web >/dev/null || fail "the stop"
finish_move
on a qemu-img info /var/lib/libvirt/images/web.qcow2 >"$W/info" && grep -q monday "$W/info" || fail "no bitmap: $(cat "$W/info")"
! grep -q in-use "$W/info" || bug "the checkpoint's bitmap is broken"
fine "the checkpoint is sound"
