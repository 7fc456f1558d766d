#!/bin/bash
# The source loses power when the destination has every page, just before it would end its copy and remove its definition.
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
TABLE="socket = \"$W/relay.sock\"" host a; host b
touch "$W/steps"; python3 "$LIB/relay.py" "$W/relay.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
boot a web; v a autostart web >/dev/null
fleet a b; await 60 listed web || fail "web is not listed"
echo "307: kill -9 ${AGENT[a]} ${LIBVIRTD[a]}" >"$W/steps"
decant vm migrate web --to b --no-wait >/dev/null 2>&1
await 120 test ! -s "$W/steps" && runs b web || fail "it did not move"
power_off a; power_on a; start_agent a; ip neigh flush all
is_gone() { [ -z "$(v a list --all --name)" ]; }
await 20 is_gone || bug "the VM runs on b, and a keeps a definition of it, which is $(state a web)"
fine "a has no definition"
