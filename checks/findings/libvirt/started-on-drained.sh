#!/bin/bash
# `virsh start` on a host that was called drained, and so may be rebooted at any moment. Everywhere else it must work.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; define a web; boot a db
# As the package does.
install -D packaging/libvirt-hook "$W/a/etc/libvirt/hooks/qemu.d/decant"; kill -HUP "${LIBVIRTD[a]}"
await 60 advances a db || bug "the reload has harmed a domain"
fleet a b
timeout 60 decant host drain a || fail "the host is not drained"
starts() { v a start web >"$W/said" 2>&1 && v a destroy web >/dev/null; }
refuses() {
    ! starts || bug "a guest runs on a host that was called drained$1"
    grep -q 'decant has drained' "$W/said" || fail "it did not start for another reason: $(cat "$W/said")"
}
is_drained() { decant host list | grep -Eq '^a +drained +0'; }
refuses
# `drained` speaks of a alone: b's agent may have yet to end its job on db, and then b's libvirt does not ask a.
is_asked() { v b migrate --live --p2p db qemu+tcp://a/system >"$W/said" 2>&1; ! grep -q 'another migration job' "$W/said"; }
await 60 is_asked; cat "$W/said"
grep -q 'decant has drained' "$W/said" && await 60 advances b db || bug "libvirt's own migration to it is not refused cleanly"
end "${LIBVIRTD[a]}"; start_libvirtd a; refuses ", once libvirtd has restarted"
end "${AGENT[a]}"; refuses ", while its agent is down"
is_silent() { ! is_drained; }; await 60 is_silent || fail "the agent is not missed"
start_agent a; await 60 is_drained || fail "the host is not drained again"
refuses ", once its agent has restarted"
decant host uncordon a; starts || bug "a domain cannot start on an open host"
migrate db a; runs a db || bug "a domain cannot come to an open host"
await 60 listed db && await 60 decant vm migrate db --to b --dry-run || fail "b does not clear up after the move"
timeout 60 decant host drain a || fail "the host is not drained a second time"
refuses " a second time"
await 60 decant host remove a || fail "host remove"; starts || bug "a domain cannot start on a host that was removed"
add() { decant host add a "${ADDRESS[a]}:7401"; }
await 60 add && timeout 60 decant host drain a || fail "the host is not drained a third time"
end "${AGENT[a]}"; await 60 decant host remove a || fail "host remove, with no agent"
start_agent a; await 60 bash -c ": </dev/tcp/${ADDRESS[a]}/7401" || fail "the agent does not start"
refuses ", and nobody has told its agent otherwise"
on a rm "$(grep -o '/run/libvirt/[a-z-]*' "$W/said")"
starts || bug "a domain cannot start on a host that was removed while its agent was down, after doing as the refusal says"
await 60 add && timeout 60 decant host drain a || fail "the host is not drained a fourth time"
end "${AGENT[a]}"; decant host uncordon a; start_agent a
await 60 starts || bug "a domain cannot start on a host that was uncordoned while its agent was down"
fine "libvirt refused to start it, and only while the host was drained"
