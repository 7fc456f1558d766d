#!/bin/bash
# paused-to-old-host.sh [by-stream]: a host of the last release would not store a paused guest's UEFI variables, so none may move there.
# Needs `make released`.
. "$(dirname "$0")/lib/hosts.sh"
cp target/released/decant "$W/bin/old" || fail "run make released"
host a; host b; truncate -s 256K "$W/shared/vars.fd"
OS="<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/srv/vms/vars.fd'/>"
boot a web; v a suspend web >/dev/null; fleet a
daemon b agent old agent --config "$W/b/agent.toml"; await 20 decant host add b "${ADDRESS[b]}:7401" || fail "host add b"
await 60 listed web paused || fail "web is not listed"
! decant vm migrate web --to b >"$W/outcome" 2>&1 || bug "it has moved"
grep 'upgrade decant' "$W/outcome" || fail "it stayed for another reason: $(cat "$W/outcome")"
await 60 listed web 'a .*paused' || bug "it is $(state a web)"
fine "it is refused"
