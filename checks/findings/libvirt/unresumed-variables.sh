#!/bin/bash
# b's agent dies just after Finish, and someone destroys the guest there, which has yet to run. So its file on b has the template's UEFI variables.
# Once that agent is back, the guest must not be able to start on those.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b; touch "$W/steps"; truncate -s 256K "$W/shared/vars.fd"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
variables=/var/lib/libvirt/qemu/nvram/web_VARS.fd
echo its-keys >"$W/a$variables"; truncate -s 256K "$W/a$variables"
OS="<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/srv/vms/vars.fd'>$variables</nvram>" boot a web
fleet a b; await 60 listed web || fail "web is not listed"
printf '%s\n' "306: true" "212: kill -9 ${AGENT[b]}; touch $W/killed" >"$W/steps"
await 30 decant vm migrate web --to b --postcopy never --no-wait || fail "no move"
{ await 60 test -e "$W/killed" && v b destroy web; } || fail "no Finish"
! grep -q its-keys "$W/b$variables" || fail "b has the variables already"
start_agent b; await 60 test ! -e "$W/b/var/lib/libvirt/qemu/save/web.save" || fail "b's agent does not end the move"
! v b start web || bug "it has started with the template's variables"
{ await 60 listed web held && decant vm resolve web --resume && await 60 advances a web; } || bug "it does not run on a again"
fine "it can run only where its variables are"
