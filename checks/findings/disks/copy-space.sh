#!/bin/bash
# copy-space.sh KIND: a thin disk's copy must take about the space that its source does, or be refused for what it would take.
#   qcow2, raw   scattered data, in more pieces than an outline has, on XFS.
#   subclusters  an overlay with 4 KiB of its own in each cluster. Its copy also keeps its options.
#   prepared     the same data with no base, and the destination's blank image has clusters of 2 MiB, and too little room for those.
#   luks-larger  a raw LUKS file whose blank image on the destination is too large.
#   luks         a sparse raw LUKS file, whose holes read as noise, and too little room for all of it.
[[ $1 != luks* ]] || export SUITE=trixie+storage
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
export TRUST=1; host a; host b
file=$IMAGES/web format=qcow2 count=1024 step=64k options=extended_l2=on,refcount_bits=8,compression_type=zstd
case $1 in
qcow2|raw)
    tree=${ROOT%/*}/trixie+storage/usr format=$1 count=4500 step=1024k
    truncate -s 2G "$W/xfs"; loop=$(losetup -f --show "$W/xfs") || fail losetup
    exec 8<"$loop"; losetup -d "$loop"
    "$tree/lib/x86_64-linux-gnu/ld-linux-x86-64.so.2" --library-path "$tree/lib/x86_64-linux-gnu" "$tree/sbin/mkfs.xfs" -q "$loop" || fail mkfs.xfs
    on b mount -n "$loop" "$IMAGES" || fail "no XFS"
    on a qemu-img create -q -f "$format" "$file" 5G ;;
subclusters)
    head -c 64M /dev/zero | tr '\0' b >"$W/shared/base"
    on a qemu-img create -q -f qcow2 -F raw -b /srv/vms/base -o $options "$file" ;;
prepared)
    count=64 step=2M; on b mount -n -t tmpfs -o size=64M small "$IMAGES"
    on a qemu-img create -q -f qcow2 "$file" 128M; on b qemu-img create -q -f qcow2 -o cluster_size=2M "$file" 128M ;;
luks*)
    format=raw count=0 uuid=0a81f5b2-8403-7b23-c8d6-21ccc2f80d6f
    declare -A size=([a]=128M [b]=128M)
    if [ "$1" = luks ]; then on b mount -n -t tmpfs -o size=64M small "$IMAGES"; else size[b]=130M; fi
    more="<encryption format='luks'><secret type='passphrase' uuid='$uuid'/></encryption>"
    echo "<secret><uuid>$uuid</uuid></secret>" >"$W/secret.xml"; printf word >"$W/word"
    for h in a b; do v $h secret-define "$W/secret.xml" && v $h secret-set-value $uuid --file "$W/word" --plain; done >/dev/null
    # qemu-img gives up if it cannot time its key's derivation.
    for h in a b; do await 60 on $h qemu-img create -q -f luks --object "secret,id=s,file=$W/word" -o key-secret=s,iter-time=10 "$file" "${size[$h]}" || fail luks; done ;;
esac
[ $count = 0 ] || on a qemu-img bench -q -f "$format" -w -c $count -s 4k -S $step -d 1 --pattern 7 "$file" >/dev/null || fail "writing"
boot a web "$(drive 0 "$format" "$file" "discard='unmap'" "$more")"
read -r blocks length < <(on a stat -c '%b %s' "$file")
fleet a b; migrate web b
if [ "$1" = luks-larger ]; then
    grep -q 'make it anew, with 134217728' "$W/outcome" || bug "it was admitted"
    fine "it is refused"
fi
if [ "$1" = prepared ] || [ "$1" = luks ]; then
    grep -q 'not enough space' "$W/outcome" || bug "it was admitted"
    fine "it is refused"
fi
runs b web || fail "it has not moved"
read -r copy_blocks copy_length < <(on b stat -c '%b %s' "$file")
[ "$copy_blocks" -le $((blocks * 5 / 4)) ] || bug "the disk took $blocks sectors, and its copy takes $copy_blocks"
[ "$copy_length" -le $((length * 3 / 2)) ] || bug "the disk's file had $length bytes, and its copy's has $copy_length"
[ "$1" != subclusters ] || [ "$(on b qemu-img info -U "$file" | grep -Ec 'extended l2: true|refcount bits: 8|type: zstd')" = 3 ] || bug "its options are lost"
[ "$(ask b web "s 0 $((3 * ${step%k})) 4")" = "$(ask b web "s 0 $((3 * ${step%k})) 4" | grep '+4=7')" ] || bug "its data is not there"
fine "the disk took $blocks sectors, and its copy takes $copy_blocks"
