#!/bin/bash
# Both hosts lose power in the pause of a UEFI guest that has two checkpoints, before b has heard of the commit. a sets the definition aside, and
# must put it back with its checkpoints.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = '$W/a.sock'" host a; host b; touch "$W/steps"; file=/srv/vms/web.qcow2; truncate -s 256K "$W/shared/vars.fd"
python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
OS="<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/srv/vms/vars.fd'>/var/lib/libvirt/qemu/nvram/web_VARS.fd</nvram>"
boot a web "$(disk $file)"; v a autostart web >/dev/null
for day in monday tuesday; do v a checkpoint-create-as web $day || fail checkpoint; done
fleet a b; await 60 listed web || fail "web is not listed"
echo "xen-save-devices-state: kill -STOP ${AGENT[b]}" >"$W/steps"
await 30 decant vm migrate web --to b --postcopy never --max-downtime 8s --no-wait || fail "no move"
await 60 compgen -G "$W/a/var/lib/libvirt/decant/departures/*.gone" || fail "no handover"
power_off a; power_off b; power_on a; power_on b; ip neighbour flush all; start_agent a
await 60 test ! -e "$W/a/etc/libvirt/qemu/web.xml" || fail "a has not set the definition aside"
start_agent b
await 60 test -L "$W/a/etc/libvirt/qemu/autostart/web.xml" || bug "it is not put back"
[ "$(v a checkpoint-parent web tuesday)" = monday ] || bug "the guest is put back without its checkpoints"
fine "it has its checkpoints"
