#!/bin/bash
# both-lose-power.sh [ran]: both hosts lose power in the pause of a domain with a local disk, before b has heard of the commit.
# Once they are back, it must start on a. With `ran` they lose it once the guest has run on b, which must then have no word that it never did.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = '$W/a.sock'" host a; host b; touch "$W/steps"; file=/var/lib/libvirt/images/web.qcow2
python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
boot a web "$(disk $file)"; v a autostart web >/dev/null
fleet a b; await 60 listed web || fail "web is not listed"
[ "$1" = ran ] || echo "xen-save-devices-state: kill -STOP ${AGENT[b]}" >"$W/steps"
await 30 decant vm migrate web --to b --postcopy never --max-downtime 8s --no-wait || fail "no move"
if [ "$1" = ran ]; then
    await 60 runs b web || fail "it does not run on b"
    { ! in_ledger b '"stage":"(prepared|unused)"' && ! grep -qs never-ran "$W/b/var/lib/libvirt/decant/ledger/outcomes"; } || bug "b would say that the guest never ran"
    fine "b has taken its word back"
fi
await 60 in_ledger a handed-over || fail "no handover"
power_off a; power_off b; power_on a; power_on b; ip neighbour flush all; start_agent a
await 60 test ! -e "$W/a$file" || fail "a has not set the disk aside"
! on a decant doctor --agent-config "$W/a/agent.toml" 2>&1 | grep "rm '$file" || bug "the doctor advises removing the guest's only disk"
start_agent b
{ await 60 test -L "$W/a/etc/libvirt/qemu/autostart/web.xml" && v a start web; } || bug "the guest's only disk stays set aside"
fine "it starts on a"
