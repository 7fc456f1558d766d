#!/bin/bash
# libvirt's own migration of a qcow2 file whose locks both hosts see, with lazy refcounts and a checkpoint. b's QEMU dies just before Finish,
# so that a takes the locks back. The next move must not be refused, and the checkpoint's bitmap must last.
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" run 306 "$W/ready" "kill -9 \$(cat $W/b/run/libvirt/qemu/web.pid)" &
device=$(disk /srv/vms/web.qcow2); on a qemu-img amend -o lazy_refcounts=on /srv/vms/web.qcow2 || fail qemu-img
FILL=40 boot a web "$device" "$BY_LIBVIRT"
v a checkpoint-create-as web one >/dev/null || fail "the checkpoint"
fleet a b; await 60 listed web || fail "web is not listed"
touch "$W/ready"; migrate web b; [ ! -e "$W/ready" ] || bug "it is refused, though locks guard its disk"
nodes() { v $1 qemu-monitor-command web '{"execute":"query-named-block-nodes","arguments":{"flat":true}}' |
    python3 -c "import json, sys; [node] = [it for it in json.load(sys.stdin)['return'] if it['drv'] == 'qcow2']; assert $2"; }
await 60 runs a web && nodes a "node['active']" || bug "a has not taken the locks back"
migrate web b; await 60 runs b web || bug "it does not run on b"
is_alone() { [ -z "$(state a web)" ] && listed web "b .*running"; }
await 90 is_alone || bug "web is not on b alone"
nodes b "[it['name'] for it in node['dirty-bitmaps'] if not it.get('inconsistent')] == ['one']" || bug "the bitmap is lost"
fine "it runs on b, with its bitmap"
