#!/bin/bash
# barred-though-its-own.sh upgrade|redefined: a must start a guest that runs nowhere else.
#   upgrade    Both hosts lose power in a precopy under the last release, and a comes back upgraded.
#   redefined  The guest has moved, and is destroyed. Its kept definition is undefined and defined again while a's agent is down.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
if [ "$1" = upgrade ]; then
    host a; host b; use_last_release a; boot a web "$(disk /srv/vms/web.qcow2)"
    hold web Precopy; fleet a b; await 60 listed web || fail "web is not listed"
    await 30 decant vm migrate web --to b --no-wait || fail "no move"
    held web Precopy; end "$CONTROLLER"; power_off a; power_off b; power_on a
else
    TABLE=$PROXY; host a; host b; boot a web; by_proxy web --persistent
    await 30 eval "compgen -G '$W/a/var/lib/libvirt/decant/away/*' && test ! -e $W/a/var/lib/libvirt/qemu/save/web.save" || fail "no mark"
    end "${AGENT[a]}"; { v b destroy web && v b undefine web && v a undefine web && v a define "$W/domain.xml"; } || fail "virsh"
fi
: >"$W/a-agent.log"; start_agent a; await 60 grep -q ' is up' "$W/a-agent.log" || fail "the agent"
[ "$1" != upgrade ] || await 10 compgen -G "$W/a/var/lib/libvirt/decant/away/*"
await 6 v a start web || bug "it is a's own, and cannot be started"
fine "it starts"
