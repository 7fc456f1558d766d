#!/bin/bash
# A move by QEMU's stream with --max-downtime 5s is cancelled. The domain's own limit must be what it was. control: no such option.
CONTROL=; [[ " $* " != *" control "* ]] || CONTROL=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; FILL=64 boot a web "" "$BY_LIBVIRT"; fleet a b; await 60 listed web || fail "web is not listed"; throttle a 20mbit; hold web Precopy
before=$(v a migrate-getmaxdowntime web); option=(--max-downtime 5s); [ -z "$CONTROL" ] || option=()
decant vm migrate web --to b --no-wait "${option[@]}" >/dev/null 2>&1
await 60 phase active || fail "no precopy"; held web Precopy
decant migration cancel web >/dev/null 2>&1 || fail "cancel"; await 30 listed web; sleep 1
after=$(v a migrate-getmaxdowntime web)
[ "$before" = "$after" ] || bug "the domain's downtime limit was $before ms, and is $after ms for its later migrations"
fine "the limit is as it was"
