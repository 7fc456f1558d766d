#!/bin/bash
# shellcheck disable=SC2015 # Each `||` is for the failure of any command before it.
# exposed-tpm.sh released|mount: b loses power in the postcopy of a guest with a TPM. A `virsh create` on a fails, and libvirt empties the TPM's directory.
#   released  The last release has set the state aside, and a is then upgraded.
#   mount     That directory is a mount.
export SUITE=trixie+devices UUID=11111111-2222-4333-8444-555555555555
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
# shellcheck source=checks/findings/owner/lib/keys.sh
. "$(dirname "$0")/lib/keys.sh"
host a; host b; own=/var/lib/libvirt/swtpm/$UUID
if [ "$1" = mount ]; then on a sh -c "mkdir -p $own && mount -n --bind $own $own" || fail "mount"; else use_last_release a; fi
boot_with_keys /srv/vms/web.qcow2
hold_postcopy web; fleet a b; await 60 listed web || fail "web is not listed"
await 30 decant vm migrate web --to b --no-wait || fail "no move"
to_held_postcopy web
power_off b; power_on b; ip neighbour flush all; on a ip neighbour flush all; start_agent b
# The controller discards the held copy by itself, if it has heard of the resume.
await 90 eval 'decant vm resolve web --discard; ! qemu_pid a web' || fail "a keeps its copy: $(decant vm list)"
await 30 eval "in_ledger a set-aside && test ! -e $W/a/var/lib/libvirt/qemu/save/web.save" || fail "nothing is set aside"
if [ "$1" = released ]; then
    end "${AGENT[a]}"; on a umount -nl "$W/bin/decant"; start_agent a
    await 60 test -e "$W/a/var/lib/libvirt/decant/away/$UUID" || fail "no mark"
    await 10 eval "! compgen -G '$W/a$own/tpm2/*.decant-old-*'"
fi
! v a create "$W/domain.xml" || bug "it has started on a without its keys"
on a decant vm resolve web --resume --local && v a start web && has_keys a || bug "it has lost its TPM's state"
fine "it starts with its own keys"
