#!/bin/bash
# [control]: a source loses power in postcopy, and its libvirtd starts before its agent, as at any boot. Once the agent has lowered the start
# blocker, the definition that is left there must be an ordinary one. `control` then restarts libvirtd.
# shellcheck disable=SC1091,SC2154,SC2016
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; FILL=60 boot a web "$(disk /srv/vms/web.qcow2)"
fleet a b; await 60 listed web || fail "web is not listed"
throttle a 30mbit; hold_postcopy web; decant vm migrate web --to b --no-wait; to_held_postcopy web
power_off a; power_on a; start_agent a
await 90 phase failed || fail "the move has not failed"
await 30 test ! -e "$W/a/var/lib/libvirt/qemu/save/web.save" || fail "the blocker stays"
[ "$1" != control ] || { end "${LIBVIRTD[a]}"; start_libvirtd a; }
v a dominfo web | grep Managed; v a list --all --managed-save
await 30 v a undefine web || { v a managedsave-remove web; bug "libvirt on a reports a managed save image that does not exist, and refuses to undefine the domain"; }
fine "it can be undefined"
