#!/bin/bash
# Straight after a move, the copy that its source is about to end must not make the doctor call a drain blocked.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; boot a web; fleet a b
await 60 listed web || fail "web is not listed"
for to in b a b a; do
    migrate web $to >/dev/null
    { decant doctor; decant host drain $to --dry-run; } >"$W/said" 2>&1
    ! grep 'has a copy' "$W/said" || bug "the doctor fails a fleet that can be drained"
    grep -q web "$W/said" || fail "the dry run: $(cat "$W/said")"
done
fine "no drain is called blocked"
