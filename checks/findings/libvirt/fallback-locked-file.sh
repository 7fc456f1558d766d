#!/bin/bash
# libvirt's own migration of a qcow2 file whose locks both hosts see, with lazy refcounts and a checkpoint. The connection breaks at Finish,
# and a's refused resume takes the locks. The move must not be refused, a must give the locks up, and the checkpoint's bitmap must last.
FALLBACK_URI='qemu+tcp://{host}:16510/system'
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
nsenter -t "${INIT[b]}" -n python3 "$LIB/relay.py" 10.9.0.3:16510 127.0.0.1:16509 late 306 "$W/struck" &
device=$(disk /srv/vms/web.qcow2); on a qemu-img amend -o lazy_refcounts=on /srv/vms/web.qcow2 || fail qemu-img
FILL=40 boot a web "$device" "$BY_LIBVIRT"
v a checkpoint-create-as web one >/dev/null || fail "the checkpoint"
fleet a b; await 60 listed web || fail "web is not listed"
decant vm migrate web --to b --no-wait --bandwidth 8mbit || bug "it is refused, though locks guard its disk"
await 120 sh -c "decant --json migration list | grep -Eq '\"sent_bytes\": *[1-9]'" || fail "no precopy"
kill -STOP $CONTROLLER "${AGENT[a]}"; v a migrate-setspeed web 10000
nodes() { v $1 qemu-monitor-command web '{"execute":"query-named-block-nodes","arguments":{"flat":true}}' |
    python3 -c "import json, sys; [node] = [it for it in json.load(sys.stdin)['return'] if it['drv'] == 'qcow2']; assert $2"; }
await 120 test -e "$W/struck" && await 60 nodes a "node['active']" || fail "a has not taken the locks"
kill -CONT "${AGENT[a]}"; await 60 nodes a "not node['active']" || bug "a keeps the locks"
rm "$W/struck"; await 60 runs b web || bug "it does not run on b"
kill -CONT $CONTROLLER
is_alone() { [ -z "$(state a web)" ] && listed web "b .*running"; }
await 90 is_alone || bug "web is not on b alone"
nodes b "[it['name'] for it in node['dirty-bitmaps'] if not it.get('inconsistent')] == ['one']" || bug "the bitmap is lost"
fine "it runs on b, with its bitmap"
