#!/bin/bash
# abort.sh STEP [proxy] [by-stream]: `virsh domjobabort` at the source's own libvirtd. If that succeeds, the guest must stay.
# shellcheck disable=SC2015 # Each `||` is for the failure of any command before it.
. checks/findings/events/lib.sh
STEP=$1 BY=$2
set_up "" ""; hold_at "$STEP"
v a domjobabort web || fail "libvirt refuses the abort"
finish_move
await 20 runs a web && advances a web && [ -z "$(state b web)" ] || bug "virsh domjobabort exits with 0, and the guest moves; $(where)"
grep -q 'cancel' "$W/outcome" || bug "the move is not said to be cancelled; $(where)"
[ "$BY" = proxy ] || { migrate web b >/dev/null; runs b web || bug "the abort ends the next move too; $(where)"; }
fine "the guest has stayed"
