#!/bin/bash
# The paths of a domain's disks take more than the 64 KiB of an extended attribute, on either host. It must move, and both agents must find
# its record again when they restart in postcopy.
# shellcheck disable=SC2016 # `await` evaluates its command anew each time.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
directory=/srv/vms; for _ in $(seq 15); do directory+=/$(printf 'd%.0s' $(seq 199)); done
on a mkdir -p "$directory"; on a qemu-img create -q -f qcow2 /srv/vms/blank 16M
disks="<controller type='scsi' model='virtio-scsi'/>"
for letter in {a..x}; do
    on a cp /srv/vms/blank "$directory/$letter"
    disks+="<disk type='file'><driver type='qcow2' cache='none'/><source file='$directory/$letter'/><target dev='sd$letter' bus='scsi'/>
        <address type='drive' unit='$((++unit))'/></disk>"
done
FILL=64 boot a web "$disks"; hold_postcopy web
fleet a b; await 60 listed web || fail "web is not listed"
decant vm migrate web --to b --no-wait
await 120 eval 'phase failed || test -e "$DECANT_HOLDS/web.Precopy.reached"'
! phase failed || bug "it cannot move: $(decant migration show web | head -n 1)"
to_held_postcopy web
for it in a b; do end "${AGENT[$it]}"; start_agent $it; done
release web Postcopy
{ await 120 phase completed && await 30 advances b web; } || bug "the move does not complete: $(decant migration show web | head -n 1)"
v b destroy web
await 60 eval '! ls "$W"/?/memory/*.lists*' || bug "the lists stay: $(ls "$W"/?/memory)"
fine "it has moved"
