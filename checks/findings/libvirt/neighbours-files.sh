#!/bin/bash
# neighbours-files.sh: b has a domain `odd`, whose metadata and description no strict parser reads. No arrival may take its
# files, be they disks or not, and it keeps no other domain away.
export TRUST=1
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
output() { echo "<channel type='file'><source path='$1'/><target type='virtio' name='${1##*/}'/></channel>"; }
log=/var/log/libvirt/qemu/audit; unmade=/var/lib/libvirt/images/unmade
define b odd "$(output $log)$(output $unmade)" "<metadata><app:x xmlns:app='urn:app'><y xsi:type='z'/></app:x></metadata>"
v b desc odd --config $'\e[1modd' >/dev/null || fail desc
define b named; v b domrename named $'named\e[A' >/dev/null || fail domrename
echo history >"$W/b$log"
boot a web "$(output $log)" "$BY_LIBVIRT"; boot a db "$(disk $unmade)"; boot a mail "$(disk /var/lib/libvirt/images/mail)"
fleet a b
for name in web db; do
    migrate $name b
    grep -q '.odd.' "$W/outcome" || bug "$name is not refused for the file that odd has"
done
[ "$(cat "$W/b$log")" = history ] || bug "odd has lost its log"
migrate mail b; runs b mail || bug "odd keeps away a domain that takes nothing of it"
fine "odd keeps its files"
