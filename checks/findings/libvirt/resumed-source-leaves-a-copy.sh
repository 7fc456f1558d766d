#!/bin/bash
# b's agent and QEMU die just after Finish, so nothing tells whether the guest ran there. The operator resumes a's held copy,
# whose local disk then goes ahead of b's. b must not start the domain on that older one.
export TRUST=1
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
boot a web "$(disk /var/lib/libvirt/images/web.qcow2)"
fleet a b; await 60 listed web || fail "web is not listed"
printf '%s\n' "306: true" "212: kill -9 ${AGENT[b]}" >"$W/steps"
await 30 decant vm migrate web --to b --postcopy never --no-wait || fail "no move"
await 60 test ! -s "$W/steps" || fail "no Finish"
end "${AGENT[b]}" 2>/dev/null; end "$(qemu_pid b web)"; start_agent b
await 60 eval "decant vm resolve web --resume; runs a web" || fail "it does not run on a"
sleep 10
! v b start web || bug "b has started a second copy, on its older disk"
fine "b does not start it"
