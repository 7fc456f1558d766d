#!/bin/bash
# shellcheck disable=SC1091,SC2034,SC2154
# usage: [control]. b's agent is down, and `virsh migrate` moves a domain there from a. In the control no controller runs during that move.
. checks/findings/libvirt/lib/hosts.sh
MIB=32 FILL=4; host a; host b; boot a db; fleet a b; await 60 listed db || fail "db is not listed"
end "${AGENT[b]}"; await 30 sh -c 'decant host list | grep -q unreachable' || fail "b is not silent"
[ "$1" != control ] || end "$CONTROLLER"
v a migrate --live --p2p --persistent --undefinesource db qemu+tcp://b/system || fail "virsh migrate"
sleep 3
[ "$1" != control ] || { decant controller --config "$W/controller.toml" >>"$W/controller.log" 2>&1 & disown; }
sleep 6; runs b db || fail "it does not run on b"; decant vm list || fail "vm list"
listed db '[a-z]' || bug "db runs on b, which is a known host; it is not listed, and \`vm destroy\` says: $(decant vm destroy db 2>&1)"
fine "it is listed"
