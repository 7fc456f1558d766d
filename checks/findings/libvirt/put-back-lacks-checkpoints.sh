#!/bin/bash
# [control|both]: the source loses power in the pause (with `both` b too, as in RQ2), for a UEFI guest with a checkpoint.
# "All is put back": so must its checkpoint be. `control` has no UEFI variables.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = '$W/a.sock'" host a; host b; touch "$W/steps"; file=/srv/vms/web.qcow2; truncate -s 256K "$W/shared/vars.fd"
python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
[ "$1" = control ] || OS="<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/srv/vms/vars.fd'>/var/lib/libvirt/qemu/nvram/web_VARS.fd</nvram>"
boot a web "$(disk $file)"; v a autostart web >/dev/null; v a checkpoint-create-as web monday || fail checkpoint
fleet a b; await 60 listed web || fail "web is not listed"
echo "xen-save-devices-state: kill -STOP ${AGENT[b]}" >"$W/steps"
await 30 decant vm migrate web --to b --postcopy never --max-downtime 8s --no-wait || fail "no move"
await 60 eval "! qemu-img info -U $W/shared/web.qcow2 | grep -q in-use && qemu-img info -U $W/shared/web.qcow2 | grep -q monday" || fail "no pause"; sleep 0.5
power_off a; if [ "$1" != both ]; then kill -CONT "${AGENT[b]}"; else power_off b; power_on b; fi; power_on a; start_agent a; sleep 3
[ "$1" != both ] || start_agent b
await 60 test -L "$W/a/etc/libvirt/qemu/autostart/web.xml" || fail "it is not put back"
qemu-img info -U "$W/shared/web.qcow2" | grep -A6 bitmaps; v a start web || fail start
echo "checkpoints: $(v a checkpoint-list web)"; grep -rl monday "$W"/[ab]/var/lib
v a checkpoint-list web | grep -q monday || bug "the guest is put back without its checkpoint, though the bitmap is sound"
fine "it has its checkpoint"
