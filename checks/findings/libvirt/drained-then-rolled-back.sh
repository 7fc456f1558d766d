#!/bin/bash
# drained-then-rolled-back.sh OLD: a host is drained, and then uncordoned by a controller that was rolled back to OLD. It must start domains again.
. "$(dirname "$0")/lib/hosts.sh"
host a; define a web
install -D packaging/libvirt-hook "$W/a/etc/libvirt/hooks/qemu.d/decant"; end "${LIBVIRTD[a]}"; start_libvirtd a
fleet a
timeout 60 decant host drain a || fail "the host is not drained"
end $CONTROLLER; "$1" controller --config "$W/controller.toml" >>"$W/controller.log" 2>&1 & disown
await 60 "$1" host uncordon a || fail "the old controller does not uncordon"
starts() { v a start web >"$W/said" 2>&1; }
await 60 starts && fine "it starts domains again"
grep -q 'decant has drained' "$W/said" || fail "it did not start for another reason: $(cat "$W/said")"
bug "an open host refuses starts"
