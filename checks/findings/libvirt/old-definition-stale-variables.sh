#!/bin/bash
# shellcheck disable=SC2001
# [control]: DK3's case, where b has a definition of the domain already, as a plain `virsh migrate` leaves one. With `control` it has none.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b; touch "$W/steps"; truncate -s 256K "$W/shared/vars.fd"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
variables=/var/lib/libvirt/qemu/nvram/web_VARS.fd
echo its-keys >"$W/a$variables"; truncate -s 256K "$W/a$variables"
OS="<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/srv/vms/vars.fd'>$variables</nvram>" boot a web "$(disk /srv/vms/web.qcow2)"
[ "$1" = control ] || v b define "$W/domain.xml" || fail define
fleet a b; await 60 listed web || fail "web is not listed"
printf '%s\n' "306: true" "212: kill -9 ${AGENT[b]}; touch $W/killed" >"$W/steps"
await 30 decant vm migrate web --to b --postcopy never --no-wait || fail "no move"
{ await 60 test -e "$W/killed" && v b destroy web; } || fail "no Finish"
! grep -q its-keys "$W/b$variables" || fail "b has the variables already"
start_agent b; await 40 test ! -e "$W/b/var/lib/libvirt/qemu/save/web.save" || echo "blocker stays"
! v b start web || bug "it has started with the template's variables"
show() { decant vm list; decant migration list; grep -E 'WARN|ERROR' "$W/b-agent.log" | cut -c-300 | tail -5; }
{ await 30 listed web held && await 20 decant vm resolve web --resume && await 30 advances a web; } || { show; decant vm resolve web --resume; bug "it does not run on a again"; }
show; migrate web b; runs b web || bug "it cannot move again"
fine "it can run only where its variables are"
