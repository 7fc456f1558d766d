#!/bin/bash
# In libvirt's own migration, b's QEMU cannot describe its disks, as when one of them fails.
# The guest must run all the same, on either host, and a move that fails must say why. In the end it must run on b.
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/relay.sock'" host b
touch "$W/refused"
python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" spoil "$W/refused" &
boot a web "$(disk /srv/vms/web.qcow2)" "$BY_LIBVIRT"
fleet a b; await 60 listed web || fail "web is not listed"
for refused in "query-named-block-nodes blockdev-set-active" query-named-block-nodes; do
    echo "$refused" >"$W/refused"; migrate web b
    runs b web && home=b || { home=a; grep -q 'QEMU says' "$W/outcome" || bug "it has stayed, and only the log says why"; }
    await 30 advances $home web || bug "the guest stays paused for a question that QEMU cannot answer"
    [ $home = a ] || break
done
: >"$W/refused"; [ $home = b ] || migrate web b
await 30 advances b web || bug "it does not move once QEMU answers again"
fine "the guest runs"
