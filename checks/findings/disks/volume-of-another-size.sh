#!/bin/bash
# volume-of-another-size.sh larger|sliced|smaller: the dry run must refuse a blank volume that the copy would not fit.
#   larger   a raw disk, under a libvirt that makes no slice of it.
#   sliced   the same under one that does. It must move.
#   smaller  a qcow2 image of the right virtual size, on a volume that has less room than the disk has data.
export TABLE="devices = ['/var/lib/libvirt/images/lv']"; [ "$1" != larger ] || export SUITE=bookworm
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b
format=raw size=20M; [ "$1" != smaller ] || format=qcow2 size=4M
truncate -s 16M "$W/a.lv"; truncate -s $size "$W/b.lv"
for h in a b; do block_device $h "$IMAGES/lv" "$W/$h.lv"; [ $format = raw ] || on $h qemu-img create -q -f qcow2 "$IMAGES/lv" 12M || fail qemu-img; done
boot a web "$(TYPE=block drive 0 $format "$IMAGES/lv" "cache='none'")"; ask a web "w 0 0 8192 7" "f 0"
fleet a b; await 60 listed web || fail "web is not listed"
if [ "$1" = sliced ]; then migrate web b; runs b web || bug "it does not move"; fine "it moves"; fi
decant vm migrate web --to b --dry-run 2>&1 | tee "$W/outcome"
grep -q 'it has [0-9]* bytes' "$W/outcome" || bug "the dry run admits it"
fine "the dry run refuses it"
