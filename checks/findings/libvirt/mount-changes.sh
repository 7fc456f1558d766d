#!/bin/bash
# mount-changes.sh: once b has proven the shared disk, and its QEMU has opened that, another file is mounted at the path.
# QEMU opens the path again when it takes the disk over for writing.
. "$(dirname "$0")/lib/hosts.sh"
file=/srv/vms/web.qcow2; other=/var/lib/libvirt/images/other.qcow2
TABLE="socket = \"$W/relay.sock\"" host a; host b
# As under systemd, a mount reaches QEMU's own namespace.
on b mount -n --make-shared /srv/vms || fail "mount"
# Just before a pauses the guest.
touch "$W/armed"
python3 "$LIB/relay.py" "$W/relay.sock" "$W/a/run/libvirt/libvirt-sock" run 34 "$W/armed" \
    "nsenter -t ${INIT[b]} -m mount -n --bind $other $file" &
HOST=b disk $other >/dev/null; chown 64055 "$W/b$other"
boot a web "$(disk $file)"
fleet a b; migrate web b
on b test $file -ef $other || fail "the mount has not changed"
if ! runs b web; then
    grep -Eq 'its disks cannot go there|was replaced' "$W/outcome" || fail "it stayed for another reason"
    fine "it was not moved"
fi
for fd in /proc/"$(qemu_pid b web)"/fd/*; do
    [ ! "$fd" -ef "$W/b$other" ] || bug "the guest has moved onto the file that was mounted after the proof"
done
fine "its disk is the same"
