#!/bin/bash
# destination-adds.sh vhost-net|apparmor [fallback|dry-run]
# b's libvirt adds something to an arriving domain that the engine does not move. The source cannot know that.
# The real things need KVM and another kernel: QEMU gets a plain file named /dev/vhost-net, and a relay adds the label.
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = \"$W/relay.sock\"" host b
case $1 in
vhost-net)
    unshare -m sh -c "mount -t tmpfs dev /dev && : >/dev/vhost-net && exec setpriv --reuid 64055 --regid 64055 --clear-groups sleep infinity" & holder=$!; disown
    await 60 grep -qx sleep /proc/$holder/comm || fail "no such file"
    printf '#!/bin/bash\nexec /usr/bin/qemu-img "$@" 200<%s\n' /proc/$holder/root/dev/vhost-net >"$W/qemu"; chmod 755 "$W/qemu"
    on b sh -c "mount -n --bind /usr/bin/qemu-system-x86_64 /usr/bin/qemu-img && mount -n --bind $W/qemu /usr/bin/qemu-system-x86_64" || fail mount ;;
apparmor) label="<seclabel type='dynamic' model='apparmor' relabel='yes'/>"
    # Only for a dry run does the kernel seem to have it, so that the other cases reach the check after Prepare.
    on b mount -nt tmpfs modules /sys/module || fail mount
    [ "$2" != dry-run ] || on b sh -c 'mkdir -p /sys/module/apparmor/parameters; echo Y >/sys/module/apparmor/parameters/enabled' ;;
*) fail "which?" ;;
esac
python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" append "$label" &
[ "$2" = fallback ] || sed -i /^fallback_uri/d "$W"/[ab]/agent.toml
boot a web; fleet a b; await 60 listed web || fail "web is not listed"
is_foreseen() { decant host drain a --dry-run 2>&1 | grep -q "^web cannot leave.*$1"; }
[ "$2" != dry-run ] || ! await 10 is_foreseen "$1" || fine "the dry run says that it cannot move"
timeout 120 decant vm migrate web --to b 2>&1 | tee "$W/said" | tail -n 4
if runs b web; then
    decant migration list --json | jq -e 'any(.. | .engine?; . == "libvirt")' >/dev/null || bug "the engine moved the guest to a QEMU with $1"
    fine "libvirt moved it"
fi
grep -q "as this host runs it, .*$1" "$W/said" && runs a web || fail "the move failed in another way"
[ "$2" != fallback ] || bug "the guest stays, though libvirt could move it"
await 20 is_foreseen "$1" || bug "dry runs go on promising the move"
[ "$2" != dry-run ] || bug "the first dry run promised a move that is refused"
fine "b refused it, and said why"
