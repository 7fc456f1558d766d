# shellcheck shell=bash
# Sourced after a rig that sets $W and has `await` and `fail`, and before any agent starts.
# Holds the moves of a VM at a point that crates/hold names. Only a debug build obeys.
export DECANT_HOLDS=$W/holds
mkdir -p "$DECANT_HOLDS"
# hold VM POINT: from now on, its moves wait there.
hold() { rm -f "$DECANT_HOLDS/$1.$2.reached"; : >"$DECANT_HOLDS/$1.$2"; }
# held VM POINT: waits until a move is there.
held() { await 120 test -e "$DECANT_HOLDS/$1.$2.reached" || fail "no move of $1 came to $2 (is this a debug build?)"; }
# release VM POINT
release() { rm "$DECANT_HOLDS/$1.$2" || fail "$1 was not held at $2"; }
# hold_postcopy VM: its next move lacks pages until `release VM Postcopy`. Once that has begun, call `to_held_postcopy VM`.
hold_postcopy() { hold "$1" Precopy; hold "$1" Postcopy; }
to_held_postcopy() { held "$1" Precopy; to_postcopy "$1"; held "$1" Postcopy; release "$1" Precopy; }
