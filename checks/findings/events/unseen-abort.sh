#!/bin/bash
# unseen-abort.sh: a's QEMU seems to lack the trace backend `log`, by which the engine sees a `virsh domjobabort`.
# So QEMU's stream must carry the domain, and heed the abort, until `allow_unseen_aborts` is set.
# shellcheck disable=SC2015 # Each `||` is for the failure of any command before it.
. checks/findings/events/lib.sh
TABLE="socket = '$W/a.sock'" host a; host b
python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" swap trace:PATTERN nothing &
FILL=48 boot a web "$(disk /srv/vms/web.qcow2)"
fleet a b; await 30 listed web || fail "web is not listed"
hold web Precopy; start_move; held web Precopy
v a domjobabort web || fail "libvirt refuses the abort"
finish_move
decant --json vm list | grep -q 'trace backend' && grep -q "by libvirt's own" "$W/outcome" || bug "the engine takes a domain whose abort it cannot see; $(where)"
await 20 runs a web && advances a web || bug "virsh domjobabort exits with 0, and the guest moves; $(where)"
end "${AGENT[a]}"; echo 'allow_unseen_aborts = true' >>"$W/a/agent.toml"; start_agent a
await 30 eval "decant --json vm list | grep -q '\"engine\": *\"decant\"'" || bug "the setting does not give the engine back"
fine "QEMU's stream has carried it, and has heeded the abort"
