#!/bin/bash
# other-hosts-reach.sh bridge|trusted|trusted-file: what a domain that a brings can reach on b.
#   bridge   with default settings it may join br0, and not b's management network
#   trusted  with `trust_peers`, it must not have b's libvirt run a program of a's choosing as root
#   trusted-file  nor write to a file of a's choosing
export TRUST=1
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
nic() { echo "<interface type='$1'>$2<model type='virtio'/><rom enabled='no'/></interface>"; }
if [ "$1" = trusted ]; then
    printf '#!/bin/sh\nid -u >/run/script-ran\n' >"$W/shared/script"; chmod +x "$W/shared/script"
    boot a web "$(nic ethernet "<script path='/srv/vms/script'/>")"; fleet a b; migrate web b
    ! grep -sx 0 "$W/b/run/script-ran" || bug "a has run its script as root on b"
    fine "b has not run it"
fi
if [ "$1" = trusted-file ]; then
    echo precious >"$W/b/run/own"; chmod 600 "$W/b/run/own"
    boot a web "<channel type='file'><source path='/run/own'/><target type='virtio' name='out'/></channel>"; fleet a b; migrate web b
    [ "$(cat "$W/b/run/own")" = precious ] || bug "a has overwritten a file of root's on b"
    fine "b's file is whole"
fi
distrust
for h in a b; do for bridge in br0 management; do on $h ip link add $bridge up type bridge || fail "no bridge"; done; done
boot a web "$(nic bridge "<source bridge='br0'/>")"; boot a spy "$(nic bridge "<source bridge='management'/>")"
fleet a b; migrate web b; runs b web || bug "an ordinary domain does not move"
migrate spy b; ! runs b spy || bug "a domain has joined b's management network"
decant vm migrate spy --to b --dry-run 2>&1 | grep 'is for guests' || bug "a dry run does not show the refusal"
fine "only the guests' bridge is joined"
