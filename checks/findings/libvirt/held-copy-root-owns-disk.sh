#!/bin/bash
# [control]: a guest that has just arrived is destroyed on b, which reboots. The held copy must resume. `control` gives the disk back to the user of QEMU by hand.
export TRUST=1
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
end "${AGENT[b]}"; v b destroy --graceful web || fail destroy
power_off b; power_on b; start_agent b
stat -c 'owner %u' "$W/shared/web.qcow2"; [ "$1" != control ] || chown 64055:64055 "$W/shared/web.qcow2"
while ! "${resolve[@]}"; do sleep 1; done >"$W/resolved" 2>&1 &
await 70 runs a web || { uniq -c "$W/resolved"; grep -E 'WARN|ERROR' "$W/a-agent.log" | tail -n 3; bug "the held copy cannot be resumed"; }
fine "it runs on a"
