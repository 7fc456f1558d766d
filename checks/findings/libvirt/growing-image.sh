#!/bin/bash
# growing-image.sh engine|fallback [checkpoints|bitmaps [server]|writeback_cache [fixed]]: a qcow2 image on FUSE grows once b has cached its size. No fault.
# With `checkpoints` the domain has one, whose bitmap is appended in the pause. With `bitmaps` libvirt has forgotten it,
# as after any migration of its own. With `server` a has the files themselves. lib/client.py explains the other options.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
[ "$3" != fixed ] || TABLE='vouched_directories = ["/srv/vms/fuse"]'
host a; host b
mkdir "$W/server" "$W/shared/fuse"
devices=$(disk "$W/server/disk" | sed "s,$W/server,/srv/vms/fuse,")
[ "$1" = engine ] || devices+=$(disk /var/lib/libvirt/images/local.qcow2 vdb)
for h in a b; do
    [ "$h$3" != aserver ] || { on a mount -n --bind "$W/server" /srv/vms/fuse || fail mount; continue; }
    exec {fd}<>/dev/fuse; on $h mount -ni -t fuse -o fd=$fd,rootmode=40000,user_id=0,group_id=0,allow_other server /srv/vms/fuse || fail mount
    python3 "$LIB/client.py" $fd "$W/server" "${@:2}" & exec {fd}>&-
done
FILL=64 boot a web "$devices" "$([ "$1" = engine ] || echo "$BY_LIBVIRT")"
fleet a b; await 60 listed web || fail "web is not listed"
io() { v $1 qemu-monitor-command --hmp web "qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend \"$2\"" >/dev/null; }
[ "$2" != checkpoints ] || v a checkpoint-create-as web first || fail "the checkpoint"
[ "$2" != bitmaps ] || { v a checkpoint-create-as web first && v a checkpoint-delete web first --metadata; } || fail "the bitmap"
throttle a 10mbit
timeout 200 decant vm migrate web --to b --postcopy never >"$W/outcome" 2>&1 & move=$!
sent() { nsenter -t "${INIT[a]}" -n tc -s qdisc show dev eth0 | awk '/Sent/ { print $2; exit }'; }
is_copying() { [ "$(sent)" -gt 2000000 ] || ! kill -0 $move; }
await 120 is_copying || fail "no precopy"
io a "write -P 0x4e 0 1M" && runs a web || fail "the write"
throttle a 10gbit; wait $move; tail -n 2 "$W/outcome"
if ! runs b web; then
    await 60 runs a web || bug "the guest runs nowhere"
    [ -n "$2" ] && grep -q "$2" "$W/outcome" || fail "the move failed"
    fine "the move was refused"
fi
io b "read -v 1048560 16" || fail "the read"
grep -aq '^000ffff0:.*NNNN' "$W/b/var/log/libvirt/qemu/web.log" || bug "the guest reads zeros where it has written"
fine "the guest reads what it has written"
