#!/bin/bash
# b's libvirtd freezes in precopy. The source must not commit, so its guest runs on while that libvirtd is still frozen.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
FILL=32 boot a web "$(disk /srv/vms/web.qcow2)"
fleet a b; await 60 listed web || fail "web is not listed"
throttle a 1mbit; hold web Precopy
{ await 30 decant vm migrate web --to b --postcopy never --no-wait && await 60 phase active; } || fail "no precopy"; held web Precopy
kill -STOP "${LIBVIRTD[b]}"; throttle a 10gbit; release web Precopy
{ await 35 phase failed && await 20 runs a web && advances a web; } || bug "the guest waits for b's libvirtd: $(state a web)"
kill -CONT "${LIBVIRTD[b]}"
{ await 60 eval "decant vm migrate web --to b; runs b web" && advances b web; } || bug "it cannot be moved after the thaw"
fine "it stayed, and moved after the thaw"
