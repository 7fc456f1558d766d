#!/bin/bash
# fallback-qcow2-on-lun.sh [qemu9|lazy|refused] [file]: libvirt's own migration of a domain with a checkpoint, whose qcow2 image is on a LUN, where no lock
# reaches the other host. Both QEMUs have the image open, and the one that loses must not write it as it ends.
# b's agent stands still once its QEMU has the last page, and until the guest has written on a again. qemu9 has no bar.
# With `lazy` the image has lazy refcounts, and it is a's agent that stands still, until the guest has written on b.
# With `refused` a's daemons die after the commit, and root tries to resume a's copy, which has opened the image by the time that is refused. So b must give the guest back.
# With `file` the image is a file with a bare bitmap, behind an overlay mount for each host, so that its locks stay there as with NFS's `nolock`.
CASE=$1 KIND=${2:-$1}
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
# The overlays share their upper layer, which decant cannot see.
COMMON="vouched_directories = ['/srv/vms/unlocked']"
TABLE="socket = '$W/a.sock'"
host a; TABLE="socket = '$W/b.sock'" host b
case $CASE in
lazy) ln -s "$W/a/run/libvirt/libvirt-sock" "$W/a.sock"; winner=b loser=a options='-o lazy_refcounts=on' ;;
refused) winner=a loser=b; touch "$W/a-steps"; python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/a-steps" & ;;
*) winner=a loser=b upstream=$W/a/run/libvirt/libvirt-sock
    [ "$CASE" != qemu9 ] || { python3 "$LIB/relay.py" "$W/9.sock" "$upstream" version 9 & upstream=$W/9.sock; await 60 test -S "$upstream"; }
    # a's agent hears that Perform has sent the last page only once b's stands still.
    python3 "$LIB/relay.py" "$W/a.sock" "$upstream" delay 305 "$W/sent" & ;;
esac
touch "$W/steps"; python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" &
mkdir "$W/server" "$W/shared/unlocked"; image=$W/server/disk
on a qemu-img create -q -f qcow2 $options "$image" 16M; [ "$KIND" != file ] || on a qemu-img bitmap --add "$image" one
truncate -s 32M "$image"
for h in a b; do
    if [ "$KIND" = file ]; then
        mkdir "$W/work-$h"; chown 64055:64055 "$image"
        on $h mount -nt overlay -o "index=off,lowerdir=$W/shared/unlocked,upperdir=$W/server,workdir=$W/work-$h" server /srv/vms/unlocked || fail mount
        source="type='file'><source file='/srv/vms/unlocked/disk'/>"
    else
        block_device $h /var/lun "$image"; source="type='block'><source dev='/var/lun'/>"
    fi
done
FILL=40 boot a web "<disk $source<driver type='qcow2' cache='none'/><target dev='vda' bus='virtio'/></disk>" "$BY_LIBVIRT"
guest() { v $1 qemu-monitor-command --hmp web "qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend \"$2\"" >/dev/null || fail "$2"; }
[ "$KIND" = file ] || v a checkpoint-create-as web one >/dev/null || fail "the checkpoint"
guest a 'write 8M 64k'
fleet a b; await 60 listed web || fail "web is not listed"
case $CASE in
lazy) echo "28: kill -STOP ${AGENT[a]}" ;;
refused) echo "306: kill -9 ${AGENT[a]} ${LIBVIRTD[a]}; touch $W/struck; while [ -e $W/struck ]; do sleep 0.05; done" ;;
esac >"$W/steps"
decant vm migrate web --to b --no-wait --bandwidth 8mbit 2>"$W/said" || {
    grep 'lazy refcounts' "$W/said" && runs a web && fine "it is refused, with the reason" || fail "$(cat "$W/said")"; }
await 120 sh -c "decant --json migration list | grep -Eq '\"sent_bytes\": *[1-9]'" || fail "no precopy"
v a migrate-setspeed web 10000
[[ $CASE = @(lazy|refused) ]] || { await 120 test -e "$W/sent" && kill -STOP "${AGENT[b]}" && rm "$W/sent"; } || fail "Perform has not ended"
if [ "$CASE" = refused ]; then
    await 120 test -e "$W/struck" || fail "no commit"
    end "${LIBVIRTD[a]}" 2>/dev/null; start_libvirtd a; ! v a resume web || bug "virsh has resumed the copy that left"
    v a qemu-monitor-command web query-named-block-nodes | grep -q '"name":"one"' || fail "a has not loaded the bitmap"
    before=$(cksum <"$image"); rm "$W/struck"
    await 60 grep -q 'missing or in use' "$W/b-agent.log" && ! runs b web || bug "b has taken an image that a's copy will write"
    [ "$(cksum <"$image")" = "$before" ] || bug "the copy that lost has written the image"
    # b keeps its copy until a has heard of the refusal. a's agent is then held before it resumes its guest.
    echo "28: touch $W/held; while [ -e $W/held ]; do sleep 0.05; done" >"$W/a-steps"
    start_agent a; await 60 test ! -e "$W/b/run/libvirt/qemu/web.xml" || bug "b keeps its copy"
    await 60 test -e "$W/held" || fail "a does not take its guest back"
    [ "$(cksum <"$image")" = "$before" ] || bug "the copy that lost has written the image as it ended"
    rm "$W/held"
    # Only a QEMU that is asked to end closes its images.
    ! grep 'terminating on signal' "$W/b/var/log/libvirt/qemu/web.log" || bug "the copy that lost may have written the image"
else
    await 60 eval '! runs a web' || fail "the last page was not sent"
fi
await 60 runs $winner web || fail "it does not run on $winner"
# After the resume the winner's own agent has QEMU rewrite the image's directory of bitmaps. It lists the guest once that is done.
await 60 listed web " $winner  *running" || fail "$winner's agent does not end its move"
guest $winner 'write -P 85 0 4M'
before=$(cksum <"$image"); kill -CONT "${AGENT[$loser]}"
is_alone() { [ -z "$(state $loser web)" ] && listed web "$winner .*running"; }
await 90 is_alone || bug "web is not on $winner alone"
after=$(cksum <"$image"); guest $winner flush
on a qemu-io -r -U -f qcow2 -c 'read -P 85 0 4M' "$image" || bug "the copy that lost has overwritten the guest's data"
guest $winner 'write 4M 4M'; guest $winner flush
on a qemu-img check -U "$image" || bug "the copy that lost has corrupted the image"
[ "$after" = "$before" ] || bug "the copy that lost has written the image"
fine "it runs on $winner, and its disk is whole"
