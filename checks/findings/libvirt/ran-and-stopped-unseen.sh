#!/bin/bash
# [control]: b's agent dies just after Finish. An operator resumes the guest there, as the manual allows. It writes to its local disk, and is
# stopped. Then that agent comes back, and a's held copy is discarded. Some host must have the definition. `control` stops it after that return.
# shellcheck disable=SC1091,SC2154,SC2016,SC2034
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b; touch "$W/steps"; truncate -s 256K "$W/shared/vars.fd"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
OS="<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/srv/vms/vars.fd'/>"
DISK=$(disk /var/lib/libvirt/images/web.qcow2)
FILL="D 16" boot a web "${DISK/<\/disk>/"<address type='pci' bus='0' slot='16'/></disk>"}"
fleet a b; await 60 listed web || fail "web is not listed"
printf '%s\n' "306: true" "212: kill -9 ${AGENT[b]}" >"$W/steps"
await 30 decant vm migrate web --to b --postcopy never --no-wait || fail "no move"
await 60 test ! -s "$W/steps" || fail "no Finish"
{ v b resume web && await 20 advances b web; } || fail "it does not run on b"
[ "$1" = control ] || v b destroy --graceful web
echo "before b's agent is back, b has defined: $(v b list --all --persistent --name)"
start_agent b; await 60 eval 'listed web held || phase completed' || fail "the move does not end"
[ "$1" != control ] || v b destroy --graceful web
decant migration show web | head -n 1; decant vm list
! listed web held || decant vm resolve web --discard || fail "discard"
await 30 eval '[ -z "$(v a list --name)" ]' || fail "a keeps its copy"; sleep 4
for h in a b; do echo "$h has defined: $(v $h list --all --name); files: $(ls "$W/$h/var/lib/libvirt/images")"; done
find "$W"/[ab]/{etc,var} -name 'web.xml*'
[ -n "$(v a list --all --name)$(v b list --all --name)" ] || bug "b's agent has removed the definition of a guest that ran there, and no host has one"
fine "a host has the definition"
