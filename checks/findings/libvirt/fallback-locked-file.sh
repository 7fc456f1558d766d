#!/bin/bash
# fallback-locked-file.sh [qemu|libvirtd]: libvirt's own migration of a qcow2 file whose locks both hosts see, with lazy refcounts and a checkpoint.
# The connection breaks at Finish. The move must not be refused, the guest must end up on b, and the checkpoint's bitmap must last.
#   qemu      b's QEMU dies just before Finish, so that a takes the locks back, and it takes a second move
#   libvirtd  b's libvirtd dies just after Finish, and is restarted. That may take a second move too
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b
case $1 in
qemu) echo "306: kill -9 \$(cat $W/b/run/libvirt/qemu/web.pid); touch $W/struck" >"$W/steps"; fault=(steps "$W/steps") ;;
libvirtd) fault=(hold 306 "$W/struck") ;;
*) fault=(drop 306 "$W/struck") ;;
esac
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" "${fault[@]}" &
device=$(disk /srv/vms/web.qcow2); on a qemu-img amend -o lazy_refcounts=on /srv/vms/web.qcow2 || fail qemu-img
FILL=40 boot a web "$device" "$BY_LIBVIRT"
v a checkpoint-create-as web one >/dev/null || fail "the checkpoint"
fleet a b; await 60 listed web || fail "web is not listed"
decant vm migrate web --to b --no-wait || bug "it is refused, though locks guard its disk"
await 120 test -e "$W/struck" || fail "Finish was not reached"
[ "$1" != libvirtd ] || { end "${LIBVIRTD[b]}"; start_libvirtd b; }
await 120 eval 'phase completed || phase failed' || bug "the move does not end"
nodes() { v $1 qemu-monitor-command web '{"execute":"query-named-block-nodes","arguments":{"flat":true}}' |
    python3 -c "import json, sys; [node] = [it for it in json.load(sys.stdin)['return'] if it['drv'] == 'qcow2']; assert $2"; }
if [ -n "$1" ] && phase failed; then
    await 60 runs a web && nodes a "node['active']" || bug "a has not taken the locks back"
    migrate web b
fi
await 60 runs b web || bug "it does not run on b"
is_alone() { [ -z "$(state a web)" ] && listed web "b .*running"; }
await 90 is_alone || bug "web is not on b alone"
nodes b "[it['name'] for it in node['dirty-bitmaps'] if not it.get('inconsistent')] == ['one']" || bug "the bitmap is lost"
fine "it runs on b, with its bitmap"
