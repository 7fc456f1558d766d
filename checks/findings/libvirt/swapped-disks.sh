#!/bin/bash
# swapped-disks.sh [control|restart|unseen]: the files of a running domain's two disks swap names. Then it is moved.
# restart: they do so while its agent is down. unseen: before any agent has seen it.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
devices=$(disk /srv/vms/one.qcow2; disk /srv/vms/two.qcow2 vdb)
on a qemu-io -c 'write -P 0x31 0 1M' /srv/vms/one.qcow2 >/dev/null; on a qemu-io -c 'write -P 0x32 0 1M' /srv/vms/two.qcow2 >/dev/null
boot a web "$devices"
swap() { (cd "$W/shared"; mv one.qcow2 x; mv two.qcow2 one.qcow2; mv x two.qcow2); }
[ "$1" != unseen ] || swap
fleet a b; await 60 listed web || fail "web is not listed"
await 60 compgen -G "$W/a/run/libvirt/decant-images/*.json" || echo "a has no record of its images"
sector() { v $1 qemu-monitor-command --hmp web 'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "read -v 0 16"' >/dev/null
    await 60 grep -aq '^00000000:' "$W/$1/var/log/libvirt/qemu/web.log"; grep -a '^00000000:' "$W/$1/var/log/libvirt/qemu/web.log" | tail -n 1; }
case $1 in
'') swap ;;
restart) end "${AGENT[a]}"; swap; start_agent a; await 60 eval 'decant vm migrate web --to b --dry-run 2>&1 | grep -q "has been replaced"' ||
    bug "a dry run does not refuse it" ;;
esac
before=$(sector a); [ -n "$before" ] || fail "cannot read the disk"
migrate web b
if ! runs b web; then
    [ "$1" != control ] || bug "its own disks bar the move"
    grep -q 'its disks cannot go there' "$W/outcome" || fail "it stayed for another reason"
    fine "it was not moved"
fi
after=$(sector b); echo "sector 0 before: $before"; echo "sector 0 after:  $after"
[ "$before" = "$after" ] || bug "the move completed, and the guest's first disk is now its second"
fine "its disk is the same"
