#!/bin/bash
# state-is-no-proof.sh CALL STATE: after the commit, b's agent loses its connection at CALL, so Finish never reaches libvirtd.
# libvirtd then calls the domain STATE (a virDomainState). The guest has never run on b, so it must run on a again.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" state "$1" "$2" 2>/dev/null & disown
boot a web "$(disk /srv/vms/web.qcow2)"
fleet a b; await 60 listed web || fail "web is not listed"
await 30 decant vm migrate web --to b --no-wait || fail "no move"
await 90 phase failed || { decant migration list; bug "the move does not fail"; }
{ await 30 runs a web && advances a web; } || { decant migration list; bug "the guest is lost, though it never ran on b"; }
grep -q 'giving the VM back' "$W/b-agent.log" || fail "the move failed before its commit"
! grep -qs tick "$W/b/var/log/libvirt/qemu/web.console" || bug "it ran on both"
fine "it stayed"
