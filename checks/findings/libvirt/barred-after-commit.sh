#!/bin/bash
# The source's agent and libvirtd die just before they would end the old copy. Root then tries to resume it. It has no disk to lock.
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = \"$W/relay.sock\"" host a; host b
touch "$W/steps"; python3 "$LIB/relay.py" "$W/relay.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
boot a web; v a autostart web >/dev/null
fleet a b; await 60 listed web || fail "web is not listed"
echo "307: kill -9 ${AGENT[a]} ${LIBVIRTD[a]}" >"$W/steps"
decant vm migrate web --to b --no-wait >/dev/null 2>&1
await 120 test ! -s "$W/steps" && runs b web || fail "it did not move"
end "${AGENT[a]}" 2>/dev/null; end "${LIBVIRTD[a]}" 2>/dev/null; start_libvirtd a
is_stopped() { v a qemu-monitor-command web query-status | grep -q '"running":false'; }
await 60 is_stopped || bug "a's copy runs after libvirtd's restart"
v a resume web; is_stopped || bug "virsh resume ran a second copy"
v a qemu-monitor-command web cont; is_stopped || bug "cont ran a second copy"
start_agent a; timeout 120 decant host drain a --wait-blocked && [ -z "$(v a list --all --name)" ] || bug "a keeps its copy or its definition"
runs b web || bug "the VM is lost"
fine "a's copy could not run"
