#!/bin/bash
# b's agent dies just after Finish, and someone destroys the guest there, which has yet to run. So its file on b has the template's UEFI variables.
# Once that agent is back, the guest must not be able to start on those.
# With `defined`, b had a definition before, as a plain `virsh migrate` leaves one. `snapshot` gives that a snapshot, so that libvirt will not remove it.
# With `power-cut`, b loses power in place of the destroy. With `saved`, someone saves the guest there, and must be able to restore it.
# With `discard`, the operator gives the guest to b and defines it there. It must start only once it has been given its variables.
# shellcheck disable=SC2016 # `await` evaluates its command anew each time.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b; touch "$W/steps"; truncate -s 256K "$W/shared/vars.fd"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
variables=/var/lib/libvirt/qemu/nvram/web_VARS.fd
echo its-keys >"$W/a$variables"; truncate -s 256K "$W/a$variables"
OS="<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/srv/vms/vars.fd'>$variables</nvram>" boot a web "$(disk /srv/vms/web.qcow2)"
options=" $* "; has() { [[ $options = *" $1 "* ]]; }
! has defined || v b define "$W/domain.xml" || fail define
! has snapshot || v b snapshot-create web --redefine <(
    echo "<domainsnapshot><name>old</name><state>shutoff</state><creationTime>1</creationTime>$(v b dumpxml web)</domainsnapshot>") || fail snapshot
fleet a b; await 60 listed web || fail "web is not listed"
printf '%s\n' "306: true" "212: kill -9 ${AGENT[b]}; touch $W/killed" >"$W/steps"
await 30 decant vm migrate web --to b --postcopy never --no-wait || fail "no move"
await 60 test -e "$W/killed" || fail "no Finish"
if has power-cut; then power_off b; power_on b; ip neighbour flush all; on a ip neighbour flush all
elif has saved; then v b save web /var/lib/libvirt/web.sav
else v b destroy web; fi || fail "it does not end on b"
! grep -q its-keys "$W/b$variables" || fail "b has the variables already"
# A definition keeps its start blocker until the move has a verdict.
start_agent b; await 60 eval '[ ! -e "$W/b/var/lib/libvirt/qemu/save/web.save" ] || ls "$W"/b/var/lib/libvirt/decant/away/*' || fail "b's agent does not end the move"
! v b start web || bug "it has started with the template's variables"
! has snapshot || v b snapshot-info web old || bug "its snapshot is forgotten"
if has discard; then
    cp "$W/a$variables" "$W/keys"
    { await 90 listed web held && await 30 decant vm resolve web --discard && await 60 eval '! in_ledger b arrival...id'; } || fail "no verdict"
    v b define "$W/domain.xml" || fail define
    ! await 3 v b start web || bug "it has started with the template's variables"
    cat "$W/keys" >"$W/b$variables"
    await 60 v b start web || bug "it does not start with its own variables"
    fine "it starts only with its variables"
elif has saved; then
    await 60 on b decant vm resolve web --resume --local="$W/b/agent.toml" || bug "an operator cannot let it be restored"
    { v b restore /var/lib/libvirt/web.sav --running && await 60 grep -q its-keys "$W/b$variables"; } || bug "it cannot be restored with its variables"
    fine "it has its variables again"
fi
{ await 60 listed web held && decant vm resolve web --resume && await 60 advances a web; } || bug "it does not run on a again"
! has defined || await 60 eval 'grep -qs web_VARS "$W"/b/var/lib/libvirt/decant/files/web.xml.*' || bug "b's own definition is lost"
await 60 test ! -e "$W/b/var/lib/libvirt/qemu/save/web.save" || bug "b never lowers its blocker"
if has defined && ! has snapshot; then migrate web b; runs b web || bug "it cannot move again"; fi
fine "it can run only where its variables are"
