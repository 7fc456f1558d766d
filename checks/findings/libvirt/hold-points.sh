#!/bin/bash
# A move stops at each point of crates/hold, in the state that the point's name promises, and then goes on.
# hold-points.sh [by-stream]
# shellcheck source=lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; fleet a b; boot a vm
# stands POINT PHASE ON-A ON-B: the move is held there, and a second later still in that phase and those states.
stands() {
    held vm "$1"; await 20 phase "$2"; sleep 1
    [[ $(state a vm) = $3* && $(state b vm) = $4* ]] && phase "$2" && return
    bug "at $1 a has '$(state a vm)' and b '$(state b vm)': $(decant migration list)"
}
# The pause times out, so this looks only once.
is_paused_at() {
    held vm "$1"
    [[ $(state a vm) = paused* && $(state b vm) = paused* ]] || bug "at $1 a has '$(state a vm)' and b '$(state b vm)'"
}
for point in SetUp Precopy BeforePause BeforeCommit BeforeResume Postcopy BeforeConfirm; do hold vm $point; done
migrate vm b & mover=$!
stands SetUp active running paused; release vm SetUp
stands Precopy active running paused
if [ -n "$CARRIER_MARK" ]; then
    release vm Precopy
else
    decant migration postcopy vm || fail "no postcopy"
    stands BeforePause active running paused; release vm BeforePause
fi
is_paused_at BeforeCommit; release vm BeforeCommit
is_paused_at BeforeResume; release vm BeforeResume
if [ -z "$CARRIER_MARK" ]; then
    # The guest reads all that it has filled, and then asks for no more.
    stands Postcopy postcopy-paused paused running; advances b vm || bug "the guest gets no pages"
    release vm Postcopy
fi
stands BeforeConfirm completed paused running; release vm BeforeConfirm
wait $mover
await 60 eval '! v a domid vm | grep -q "[0-9]"' || bug "the move does not end: $(cat "$W/outcome")"
advances b vm || bug "the guest does not run"
! grep -q BAD "$W/b/var/log/libvirt/qemu/vm.console" || bug "a page is wrong"
fine "the move stood at each point"
