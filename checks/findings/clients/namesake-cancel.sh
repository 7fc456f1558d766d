#!/bin/bash
# Two domains are called web, and both are moving. `migration cancel web` must ask which is meant, as `vm destroy` does, and take `web@a`.
export TRUST=1
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
ADDRESS[d]=10.9.0.5; decant certs issue --dir "$W/certs" --host d >/dev/null 2>&1
for h in a b c d; do host $h; throttle $h 20mbit; done
UUID=$(printf %032d 1) FILL=64 boot a web; UUID=$(printf %032d 2) FILL=64 boot b web
fleet a b c d; await 60 listed web 'a *running' && await 60 listed web 'b *running' || fail "not listed"
decant vm migrate web@a --to c --no-wait && decant vm migrate web@b --to d --no-wait || fail "no moves"
decant migration cancel web && bug "it chose one of the two by itself"
decant migration cancel web@a || bug "it does not take NAME@HOST"
fine "it asked"
