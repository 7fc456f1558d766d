#!/bin/bash
# old-disk-autostarts.sh [SUITE]: a's /etc and /var are copied, as by a snapshot. A guest with autostart and a local disk then moves to b,
# and a boots on that snapshot, as after the rollback of a bad patch. The guest must not run there. Another, which has stayed, must.
# shellcheck disable=SC2016 # `await` evaluates its command anew each time.
export SUITE=$1 MACHINE=pc-q35-7.2
# shellcheck source=lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; boot a web "$(disk /var/lib/libvirt/images/web.qcow2)"; boot a db; v a autostart web; v a autostart db
fleet a b; await 60 listed web || fail "web is not listed"
await 10 test -e "$W/a/var/lib/libvirt/decant-has-controller"
mkdir "$W/snapshot"; cp -ax "$W"/a/{etc,var} "$W/snapshot"; [ -e "$W/snapshot/etc/libvirt/qemu/web.xml" ] || fail "the snapshot"
migrate web b; { await 60 advances b web && await 60 eval '[ "$(v a list --all --name | xargs)" = db ]'; } || fail "it has not moved"
power_off a
{ rm -rf "${W:?}"/a/{etc,var} && mv "$W"/snapshot/* "$W/a"; } || fail "the rollback"
qemus() { grep -c 'starting up' "$W/a/var/log/libvirt/qemu/web.log"; }
before=$(qemus)
power_on a; ip neighbour flush all; start_agent a
await 60 advances a db || bug "a guest that has stayed is not started"
await 60 eval 'v a dominfo web | grep -q "^Autostart: *disable"'
! v a start web
[ "$(qemus)" = "$before" ] || bug "a runs a second copy, on its old disk"
advances b web || fail "the guest has stopped on b"
# With no controller an operator can still start a guest, and can take back one that runs nowhere.
end "$CONTROLLER"; v b destroy web; power_off a; power_on a; start_agent a
v a start db || bug "a guest cannot be started by hand"
{ on a decant vm resolve web --resume --local && v a start web && v a dominfo web | grep -q '^Autostart: *enable'; } || bug "an operator cannot take it back"
fine "a has started only its own guest"
