#!/bin/bash
# shared-checkpoints.sh CASE [by-stream]: a domain has a checkpoint of a shared disk, and has been restarted since.
#   moved       it writes new clusters during a move, which must complete
#   aborted     as that, after an aborted `virsh migrate`. It runs libvirt 12, whose stream carries the bitmaps that the image does not list
#   cancelled   it is cancelled in precopy
#   given-back  the destination's QEMU dies once it has taken the disk, and before the resume
# The checkpoint's bitmap must then have each write.
[ "$1" != aborted ] || export SUITE=forky MACHINE=q35
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
for h in a b; do
    TABLE="socket = '$W/$h.sock'" host $h; touch "$W/$h.steps"
    python3 "$LIB/relay.py" "$W/$h.sock" "$W/$h/run/libvirt/libvirt-sock" steps "$W/$h.steps" &
done
image=/srv/vms/web.qcow2
write() { echo "nsenter -t ${INIT[a]} -m virsh -q qemu-monitor-command --hmp web 'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend \"write -P 255 $1 1M\"' >/dev/null"; }
boot a web "$(disk $image)"
{ v a checkpoint-create-as web monday && eval "$(write 0)" && v a destroy --graceful web && v a start web; } >/dev/null || fail "the checkpoint"
if [ "$1" = aborted ]; then
    v a checkpoint-create-as web tuesday >/dev/null || fail "the second checkpoint"
    v a migrate --live --p2p --bandwidth 1 web qemu+tcp://b/system 2>/dev/null &
    { await 60 eval "v a domjobinfo web | grep -Eq 'Memory processed: *[1-9]'" && v a domjobabort web; } || fail "no abort"
    wait $!
fi
fleet a b
if [ "$1" = cancelled ]; then
    throttle a 1mbit; home=a
    { await 60 listed web && decant vm migrate web --to b --postcopy never --no-wait && await 60 phase active && decant migration cancel web; } || fail "no cancel"
elif [ "$1" != given-back ]; then
    # The engine's Suspend, or the stream's Perform.
    call=34; [ -z "$CARRIER_MARK" ] || call=305
    echo "$call: $(write 8M)" >"$W/a.steps"; home=b
else
    printf '%s\n' "306: true" "blockdev-set-active: true" "query-named-block-nodes: kill -9 \$(cat $W/b/run/libvirt/qemu/web.pid)" >"$W/b.steps"; home=a
fi
[ "$1" = cancelled ] || migrate web b
[ -z "$(cat "$W"/?.steps)" ] || fail "the move never came to that step"
[ $home = a ] || runs b web || bug "it does not move: $(grep failed "$W/outcome")"
await 60 listed web "$home *running" || fail "it is not on $home"
await 30 eval "v $home qemu-monitor-command web query-named-block-nodes >$W/nodes && ! grep -q decant-spare $W/nodes" || bug "it keeps a spare bitmap"
[ $home = b ] || eval "$(write 8M)"
v $home destroy --graceful web >/dev/null || fail "the stop"
on a qemu-nbd --fork --read-only --bitmap monday --socket /run/nbd $image || bug "the checkpoint has lost its bitmap"
dirty=$(on a qemu-img map --output=json --image-opts driver=nbd,path=/run/nbd,x-dirty-bitmap=qemu:dirty-bitmap:monday |
    jq -c 'map(select(.data | not) | [.start, .length] | map(. / 1048576))')
[ "$dirty" = '[[0,1],[8,1]]' ] || bug "the bitmap has other writes than the guest's: $dirty"
fine "the checkpoint has each write"
