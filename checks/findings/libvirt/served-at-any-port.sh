#!/bin/bash
# served-at-any-port.sh known|unknown: a host serves the disk of another host's guest at an unusual port, so it must not be called drained.
# With `unknown`, the server is a program whose name decant does not know, and the drain must say that it cannot see those.
# shellcheck disable=SC1091
. "$(dirname "$0")/lib/hosts.sh"; . "$LIB/nbd.sh"
host a; host b; truncate -s 16M "$W/data"
server=$(command -v qemu-nbd)
if [ "$1" = unknown ]; then
    ln -s "$server" "$W/bin/homemade"; server=$W/bin/homemade
fi
on a "$server" --fork -t --shared 0 -f raw -x data -b 10.9.0.2 -p 12345 "$W/data" >>"$W/nbd.log" 2>&1 || fail "the server"
fleet a b; boot b web "$(nbd_disk vda data 10.9.0.2 | sed -E "s/ port='[0-9]+'//; s/<host /<host port='12345' /")"
if timeout 120 decant host drain a >"$W/outcome" 2>&1; then
    [ "$1" = unknown ] && grep 'unless .* serves storage .* that decant does not know' "$W/outcome" && fine "the drain says what it cannot see"
    bug "a host that serves a guest's disk is called drained"
fi
grep "serves NBD" "$W/outcome" || fail "the drain: $(cat "$W/outcome")"
fine "it is not called drained"
