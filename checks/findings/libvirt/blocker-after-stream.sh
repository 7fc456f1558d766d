#!/bin/bash
# Under QEMU 11.1 the resume blocker is raised only after QEMU's stream. It must hold once the move is committed, though the
# source's agent and libvirtd die. The domain has no disk whose lock could stand in for it.
export SUITE=trixie-backports
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/hosts.sh"
FINISH=306
host a
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" delay $FINISH "$W/finishing" &
TABLE="socket = '$W/b.sock'" host b
boot a web "" "$BY_LIBVIRT"; fleet a b
await 60 listed web || fail "not listed"
await 60 decant vm migrate web --to b --no-wait || fail "no move"
await 60 test -e "$W/finishing" || fail "no Finish"
end "${AGENT[a]}"; end "${LIBVIRTD[a]}"; start_libvirtd a
rm "$W/finishing"
for _ in 1 2; do
    v a resume web 2>&1 | grep -q 'page cache still in use' || bug "the blocker did not refuse a resume: $(state a web)"
done
start_agent a
is_gone() { [ -z "$(v a list --name)" ]; }
{ await 60 advances b web && await 60 is_gone; } || bug "the move did not end: $(state a web) on a, $(state b web) on b"
fine "the blocker held"
