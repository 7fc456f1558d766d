#!/bin/bash
# Both hosts lose power in the pause, and a sets the disk aside. a then reboots, and hears that the guest never ran on b before the disk's
# file system is mounted. Once that is, the disk must be put back, and until then the doctor must not offer to remove it.
export TRUST=1
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
mount_images() { on a mount -n --bind "$W/images" /var/lib/libvirt/images || fail mount; }
TABLE="socket = '$W/a.sock'" host a; host b; touch "$W/steps"; file=/var/lib/libvirt/images/web.qcow2; mkdir "$W/images"; mount_images
python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
boot a web "$(disk $file)"; v a autostart web >/dev/null
fleet a b; await 60 listed web || fail "web is not listed"
echo "xen-save-devices-state: kill -STOP ${AGENT[b]}" >"$W/steps"
await 30 decant vm migrate web --to b --postcopy never --max-downtime 8s --no-wait || fail "no move"
await 60 in_ledger a handed-over || fail "no handover"
power_off a; power_off b; power_on a; mount_images; ip neighbour flush all; start_agent a
{ await 60 in_ledger a set-aside && [ ! -e "$W/images/web.qcow2" ]; } || fail "a has not set the disk aside"
power_off a; power_on a; power_on b; ip neighbour flush all; start_agent a; start_agent b
await 60 in_ledger a '"id":null.*"has_left":false' || fail "a does not hear that the guest never ran"
kill -STOP "${AGENT[a]}"; mount_images
advice=$(on a decant doctor --agent-config "$W/a/agent.toml" 2>&1 | grep "$file.decant-old"); kill -CONT "${AGENT[a]}"
[[ $advice = *"only copy"* ]] || bug "the doctor does not warn of the guest's only disk: $advice"
await 60 test -e "$W/images/web.qcow2" || bug "the guest never ran on b, and its only disk stays aside"
fine "it is put back"
