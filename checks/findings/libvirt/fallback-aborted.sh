#!/bin/bash
# fallback-aborted.sh abort|libvirtd|control: libvirt's own migration ends on its source, by `virsh domjobabort` or as libvirtd is killed.
# That must not be told as the destination's failure. With `control`, decant cancels it.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; FILL=64 boot a web "" "$BY_LIBVIRT"; fleet a b; await 60 listed web || fail "not listed"; throttle a 5mbit
is_sending() { v a domjobinfo web | grep -q 'Data processed'; }
await 60 decant vm migrate web --to b --no-wait && await 60 is_sending || fail "it does not begin"; sleep 1
case $1 in abort) v a domjobabort web ;; libvirtd) end "${LIBVIRTD[a]}"; start_libvirtd a ;; *) decant migration cancel web ;; esac
has_ended() { decant migration show web --json >"$W/outcome"; grep -Eq '"phase": *"(failed|cancelled)"' "$W/outcome"; }
await 120 has_ended || fail "it does not end"
! grep 'host `b`' "$W/outcome" || bug "a move that ended on a is told as a failure of b"
fine "b is not blamed"
