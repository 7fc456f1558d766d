#!/bin/bash
# Once this release has led, a controller of the last release must not, and must say why. See `make released`.
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/fleet.sh"
export DECANT_CONTROLLER=10.9.0.101:7400,10.9.0.102:7400
old=$(realpath target/released)
start_etcd; PATH=$old:$PATH controller c2; new_host a; add a; boot web a
decant vm pin web || broken "the pin"
controller c1; stop c2; must decant host list
decant vm rules | grep -q web || bug "what the last release had stored is lost"
PATH=$old:$PATH controller c2; stop c1
# shellcheck disable=SC2317,SC2329 # `within` calls it.
has_decided() { grep -q 'written by a later release' "$W/c2.log" || [ "$(grep -c leading "$W/c2.log")" -gt 1 ]; }
within 60 has_decided || broken "the older controller has not tried to lead"
[ "$(grep -c leading "$W/c2.log")" = 1 ] || bug "the older controller leads after the newer"
controller c1; must decant host list
decant vm rules | grep -q web || bug "the store has changed"
fine "the older controller has refused the store"
