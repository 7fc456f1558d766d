#!/bin/bash
# mount-changes.sh [CASE]: once b has proven the shared disk, another file is mounted at the path.
# QEMU opens the path in Prepare, and again when it takes the disk over for writing.
#   (none)    just before a pauses the guest
#   prepare   between the proof and Prepare, and the mount is gone again by the pause. The disk is read-only, so QEMU opens it only once
#   fallback  in libvirt's own migration, just before its stream begins
#   proxy     the same, where the proxy's caller has ordered the move
#   hook      no mount changes, but in libvirt's own migration b's `migrate` hook points the disk at that other file
#   resume    just as b's agent has libvirt resume the guest
#   finish    just before Finish, and the mount is gone again before the agent's next call
. "$(dirname "$0")/lib/hosts.sh"
file=/srv/vms/web.qcow2; other=/var/lib/libvirt/images/other.qcow2
if [ "$1" = hook ]; then
    mkdir -p "$W/b/etc/libvirt/hooks"
    printf '#!/bin/sh\n[ "$2" != migrate ] || { sed s,%s,%s, && touch %s; }\n' $file $other "$W/changed" >"$W/b/etc/libvirt/hooks/qemu"; chmod 755 "$W/b/etc/libvirt/hooks/qemu"
fi
proxy=; [ "$1" != proxy ] || proxy=$'\n'$PROXY
TABLE="socket = \"$W/a.sock\"$proxy" host a; TABLE="socket = \"$W/b.sock\"$proxy" host b
# As under systemd, a mount reaches QEMU's own namespace.
on b mount -n --make-shared /srv/vms || fail "mount"
on_b="nsenter -t ${INIT[b]} -m"; change="$on_b mount -n --bind $other $file && touch $W/changed"
touch "$W"/{a,b}.steps
for h in a b; do python3 "$LIB/relay.py" "$W/$h.sock" "$W/$h/run/libvirt/libvirt-sock" steps "$W/$h.steps" & done
HOST=b disk $other >/dev/null; chown 64055 "$W/b$other"
disk=$(disk $file); [ "$1" != prepare ] || disk=${disk/<target/<readonly/><target}
boot a web "$disk" "$([[ $1 != fallback && $1 != hook && $1 != proxy ]] || echo "$BY_LIBVIRT")"
[ "$1" = proxy ] || { fleet a b; await 60 listed web; } || fail "web is not listed"
# 34 pauses, 28 resumes, 303 is Prepare, 305 Perform, 306 Finish, and 212 asks for the state.
case $1 in
    "") echo "34: $change" >"$W/a.steps" ;;
    prepare) echo "303: $change" >"$W/b.steps"; echo "34: $on_b umount -nl $file" >"$W/a.steps" ;;
    fallback | proxy) echo "305: $change" >"$W/a.steps" ;;
    finish) printf '%s\n' "306: $change" "212: $on_b umount -nl $file" >"$W/b.steps" ;;
    resume) echo "28: $change" >"$W/b.steps" ;;
esac
if [ "$1" = proxy ]; then
    by_proxy web
else
    migrate web b
fi
[ -e "$W/changed" ] || fail "the mount has not changed"
if ! runs b web; then
    await 30 grep -Eq 'its disks cannot go there|was replaced' "$W/outcome" "$W/b-agent.log" || fail "it stayed for another reason"
    await 120 runs a web || bug "the guest runs nowhere"
    fine "it was not moved"
fi
for fd in /proc/"$(qemu_pid b web)"/fd/*; do
    [ ! "$fd" -ef "$W/b$other" ] || bug "the guest has moved onto the file that was mounted after the proof"
done
fine "its disk is the same"
