#!/bin/bash
# After a drain, virsh moves one domain on, and another is replaced by a namesake. `rebalance back` must bring the first back or name it, and leave the second.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; host c; boot a web; boot a db; fleet a b c
for vm in web db; do await 30 listed $vm || fail "$vm is not listed"; done
decant host cordon c; decant host drain a --timeout 90s || fail "no drain"
decant host uncordon a; decant host uncordon c
await 30 v b migrate --live --persistent --undefinesource web qemu+tcp://c/system || fail "virsh did not move it"
v b destroy db; v b undefine db; UUID=$(cat /proc/sys/kernel/random/uuid); boot b db
await 30 listed web 'c .*running' || fail "web is not listed on c"
await 30 eval "decant vm list --json | grep -q $UUID" || fail "the namesake is not listed"
if decant rebalance back --to a --timeout 90s >"$W/outcome" 2>&1; then
    runs a web || bug "it exits with 0, and web is not back: $(cat "$W/outcome")"
else
    grep -q web "$W/outcome" || runs a web || bug "web is neither back nor named: $(cat "$W/outcome")"
fi
runs b db || bug "a namesake was sent to a host where it had never been"
fine "$(cat "$W/outcome")"
