#!/bin/bash
# After libvirt's own migration, b's QEMU cannot describe its disks, as when one of them fails. The guest must run all the same.
# While QEMU cannot let go of them either, the guest may wait, but the migration must say why.
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/relay.sock'" host b
echo query-named-block-nodes blockdev-set-active >"$W/refused"
python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" spoil "$W/refused" &
boot a web "$(disk /srv/vms/web.qcow2)" "$BY_LIBVIRT"
fleet a b; await 60 listed web && decant vm migrate web --to b --no-wait || fail "the order"
await 120 grep -q 'Source(Left)' "$W/a-agent.log" || fail "the guest did not leave"
is_told() { runs b web || decant --json migration list | grep -q 'resume_error.*QEMU says'; }
await 30 is_told || bug "the guest stays paused, and only the log says why"
echo query-named-block-nodes >"$W/refused"
await 30 advances b web || bug "the guest stays paused for a question that QEMU cannot answer"
fine "the guest runs"
