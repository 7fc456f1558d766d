#!/bin/bash
# destination-adds.sh smack | selinux dry-run
# b's libvirt adds something to an arriving domain that the engine does not move. The source cannot know that.
# The real thing needs another kernel, so a relay adds the label.
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = \"$W/relay.sock\"" host b
case $1 in
smack|selinux) label="<seclabel type='dynamic' model='$1' relabel='yes'/>"
    # Only for a dry run does the kernel seem to have it, so that the other cases reach the check after Prepare.
    on b mount -nt tmpfs filesystems /sys/fs || fail mount
    [ "$2" != dry-run ] || on b sh -c 'mkdir /sys/fs/selinux; echo 1 >/sys/fs/selinux/enforce' ;;
*) fail "which?" ;;
esac
python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" append "$label" &
boot a web; fleet a b; await 60 listed web || fail "web is not listed"
# Under SELinux the engine's library goes in /usr, which is read-only on these hosts.
why=$1; [ "$1" != selinux ] || why='cannot write /usr/lib/decant'
if [ "$2" = dry-run ]; then
    is_foreseen() { decant host drain a --dry-run 2>&1 | grep -q "^web .*libvirt, because.*$why"; }
    await 10 is_foreseen || bug "the first dry run promised the engine a move that is refused"
    fine "the dry run says that the engine cannot move it"
fi
timeout 120 decant vm migrate web --to b 2>&1 | tee "$W/said" | tail -n 4
runs b web || bug "the guest stays, though libvirt could move it"
decant migration list --json | jq -e 'any(.. | .engine?; . == "libvirt")' >/dev/null || bug "the engine moved the guest to a QEMU with $1"
decant migration list --json | grep -q "as this host runs it, .*$1" || bug "nothing says why"
fine "b refused the engine, and said why"
