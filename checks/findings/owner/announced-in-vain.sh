#!/bin/bash
# announced-in-vain.sh SUITE: a keeps the definition of a guest that has moved to b. libvirt announces its migration back to decant's hook,
# and gives that up before it starts a QEMU. No start on a may then pass for that migration, and the next migration must.
export SUITE=$1 MACHINE=pc-q35-7.2
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
# shellcheck disable=SC2016 # The hook expands it.
printf '#!/bin/sh\n[ "$2" != migrate ] || [ ! -e /run/refuse ]\n' | install -D /dev/stdin "$W/a/etc/libvirt/hooks/qemu.d/site"
metadata="<metadata xmlns:own='urn:own'><own:note>kept<metadata>too</metadata></own:note></metadata>"
[ "$1" != bookworm ] || metadata=
TABLE=$PROXY; host a; host b; boot a web "" "$metadata"; by_proxy web --persistent
await 30 runs b web || fail "it does not run on b"
await 30 test ! -e "$W/a/var/lib/libvirt/qemu/save/web.save" || fail "the start blocker stays"
qemus() { grep -c 'starting up' "$W/a/var/log/libvirt/qemu/web.log"; }
before=$(qemus); touch "$W/a/run/refuse"
for start in "start web" "create $W/domain.xml"; do
    ! v b migrate --live web qemu+tcp://a/system || fail "the migration is not refused"
    { ! v a "$start" && [ "$(qemus)" = "$before" ]; } || bug "a second copy has run for a moment, by \`virsh $start\`"
done
rm "$W/a/run/refuse"
{ v b migrate --live --persistent web qemu+tcp://a/system && advances a web; } || bug "it cannot come back"
[ -z "$metadata" ] || v a dumpxml web | grep -qF '>kept<metadata>too</metadata></own:note>' || bug "it has lost its metadata"
! v a dumpxml --inactive web | grep decant: || bug "its definition has changed"
fine "only a migration has started it"
