#!/bin/bash
# `virsh suspend` in precopy. The source's libvirtd is then restarted, which fails the move. The guest must be as after any suspend.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; FILL=96 boot a web
fleet a b; await 60 listed web || fail "web is not listed"; throttle a 5mbit; hold web Precopy
decant vm migrate web --to b --postcopy never --no-wait >/dev/null 2>&1; await 60 phase active || fail "no precopy"; held web Precopy
v a suspend web >/dev/null || fail suspend
end "${LIBVIRTD[a]}"; start_libvirtd a; throttle a 10gbit; release web Precopy
await 120 phase failed || fail "the move did not fail"
is_suspended() { [ "$(state a web)" = "paused (user)" ]; }
await 40 is_suspended && await 60 listed web paused || bug "the VM stayed, and is $(state a web)"
v a resume web && await 40 advances a web || bug "it cannot be resumed"
fine "the guest stayed suspended, and runs on"
