#!/bin/bash
# autostart-in-postcopy.sh disable|restart|power-cut: a domain with autostart is in postcopy to b, which had a definition of its own.
# disable: a tenant turns autostart off there, which must hold. restart: b's libvirtd restarts, and autostart must stay on.
# power-cut: b loses power, and its next boot must not start the guest.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
FILL=64 boot a web "$(disk /srv/vms/web.qcow2)"; { v a autostart web && v b define "$W/domain.xml"; } || fail "virsh"
hold_postcopy web; fleet a b; await 60 listed web || fail "web is not listed"
await 30 decant vm migrate web --to b --no-wait || fail "no move"
to_held_postcopy web
link=$W/b/etc/libvirt/qemu/autostart/web.xml
autostart() { v b dominfo web | sed -n 's/^Autostart: *//p'; }
case $1 in
disable)
    [ "$(autostart)" = enable ] || bug "libvirt says that autostart is off, so a tenant cannot turn it off"
    v b autostart web --disable & command=$! ;;
restart) end "${LIBVIRTD[b]}"; start_libvirtd b ;;
power-cut)
    power_off b; power_on b
    ! await 3 runs b web || bug "b's boot has started the guest"
    start_agent b; await 60 test ! -L "$link" || bug "a link stays, on which \`virsh autostart\` fails"
    fine "it has not started" ;;
esac
release web Postcopy
{ await 60 phase completed && await 60 listed web 'b .*running'; } || fail "the move does not complete"
if [ "$1" = disable ]; then
    wait "$command" || fail "the command has failed"
    { [ "$(autostart)" = disable ] && [ ! -L "$link" ]; } || bug "the move has turned autostart on again"
else
    { [ "$(autostart)" = enable ] && [ "$(readlink "$link")" = /etc/libvirt/qemu/web.xml ]; } || bug "its autostart is lost"
fi
fine "its autostart is as the tenant wants it"
