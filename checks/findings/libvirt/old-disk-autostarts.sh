#!/bin/bash
# old-disk-autostarts.sh [control]: a's /etc and /var are copied, as by a snapshot. A guest with autostart and a local disk then moves to b,
# and a boots on that snapshot, as after the rollback of a bad patch. The guest must not run there. The control boots on its own disk.
# shellcheck disable=SC2016 # `await` evaluates its command anew each time.
# shellcheck source=lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; boot a web "$(disk /var/lib/libvirt/images/web.qcow2)"; v a autostart web >/dev/null
fleet a b; await 60 listed web || fail "web is not listed"
mkdir "$W/snapshot"; cp -ax "$W"/a/{etc,var} "$W/snapshot"; [ -e "$W/snapshot/etc/libvirt/qemu/web.xml" ] || fail "the snapshot"
migrate web b; { await 60 advances b web && await 60 eval 'names=$(v a list --all --name) && [ -z "$names" ]'; } || fail "it has not moved"
power_off a
[ "$1" = control ] || { rm -rf "${W:?}"/a/{etc,var} && mv "$W"/snapshot/* "$W/a"; } || fail "the rollback"
power_on a; start_agent a
await 60 advances a web || fine "a has not started the guest"
await 60 advances b web || fail "the guest has stopped on b"
bug "a runs a second copy, on its old disk"
