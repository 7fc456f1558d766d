#!/bin/bash
# edit-replaced.sh [control]: b has the domain's definition too. Its agent dies as it resumes the guest, which has all its pages. An operator
# attaches a disk there with --live --config. Once the agent is back, the definition must still have it. control: the agent is back first.
# differs: b's definition has another title.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/relay.sock'" host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
SCSI="<controller type='scsi' model='virtio-scsi'/>"
OLD=; [ "$1" != differs ] || OLD="<title>old</title>"
define b web "$SCSI" "$OLD"; boot a web "$SCSI"; fleet a b; await 60 listed web || fail "web is not listed"
# The relay only times the kill: at the call that resumes the guest.
printf '%s\n' "306: true" "28: kill -9 ${AGENT[b]}" >"$W/steps"
await 30 decant vm migrate web --to b --postcopy never --no-wait || fail "no move"
await 60 runs b web || fail "it does not run on b"
back() { start_agent b; await 60 phase completed || fail "the move does not complete"; sleep 2; }
[ "$1" != control ] || back
disk /srv/vms/more.qcow2 >/dev/null
v b attach-disk web /srv/vms/more.qcow2 sda --targetbus scsi --subdriver qcow2 --cache none --live --config || fail attach-disk
v b domblklist web --inactive | grep -q more || fail "it was not written"
[ "$1" = control ] || back
decant migration show web | head -n 3; echo "live: $(v b domblklist web | xargs); defined: $(v b domblklist web --inactive | xargs)"
v b domblklist web --inactive | grep -q more || bug "a change to the definition after the resume was undone; the next start lacks the disk"
fine "the change holds"
