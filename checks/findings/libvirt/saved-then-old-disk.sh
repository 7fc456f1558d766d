#!/bin/bash
# saved-then-old-disk.sh [control]: b's agent dies as it resumes the guest, which has all its pages. There the guest gets a disk-only snapshot, and is
# saved and restored. Once the agent is back, the definition must name the overlay, or the move must say otherwise. control: no save.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/relay.sock'" host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
boot a web "$(disk /srv/vms/web.qcow2)"; v a autostart web >/dev/null; fleet a b; await 60 listed web || fail "web is not listed"
# The relay only times the kill: at the call that resumes the guest.
printf '%s\n' "306: true" "28: kill -9 ${AGENT[b]}" >"$W/steps"
await 30 decant vm migrate web --to b --postcopy never --no-wait || fail "no move"
await 60 runs b web || fail "it does not run on b"
v b snapshot-create-as web --disk-only --no-metadata --diskspec vda,file=/srv/vms/overlay.qcow2 >/dev/null || fail snapshot
# decant's hook would refuse the restore until b's agent is back. A host that only takes guests need not have it.
rm "$W/b/etc/libvirt/hooks/qemu.d/decant"
[ "$1" = control ] || { v b save web /var/lib/libvirt/web.sav && v b restore /var/lib/libvirt/web.sav; } || fail save
start_agent b; await 60 eval 'phase completed || phase failed' || fail "the move does not end"
await 30 eval 'v b dominfo web | grep -q "Persistent: *yes"'
decant migration show web | head -n 1
echo "b: $(state b web); live: $(v b domblklist web | xargs); defined: $(v b domblklist web --inactive | xargs); $(v b dominfo web | grep Autostart: | xargs)"
v b domblklist web --inactive | grep -q overlay || bug "the guest runs on its overlay, and decant has defined it with the old base image"
fine "its definition has its disk"
