#!/bin/bash
# defined-after-a-cancel.sh late|redefine|control: a move into b's local device is cancelled, and the guest runs on on a. b gets its definition after that (`late`),
# or had it and gets it anew (`redefine`). In the control b had it all along. b must not start the guest.
# shellcheck disable=SC1091,SC2015,SC2016,SC2034,SC2086
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
host a; host b; file=/var/lib/libvirt/images/web.raw
head -c 16M /dev/urandom >"$W/a.img"; truncate -s 16M "$W/b.img"; for it in a b; do block_device $it $file "$W/$it.img"; done
boot a web "<disk type='block'><source dev='$file'/><driver type='raw' cache='none'/><target dev='vda' bus='virtio'/></disk>"
[ $1 = late ] || v b define "$W/domain.xml"
fleet a b; await 20 listed web || fail "web is not listed"
hold web BeforePause; decant vm migrate web --to b --no-wait; held web BeforePause; decant migration cancel web; release web BeforePause
await 20 eval 'phase failed || phase cancelled' || fail "the move does not end"; sleep 4
[ $1 != redefine ] || { v b undefine web; sleep 4; }
v b define "$W/domain.xml"; sleep 1
on b cmp -s $file "$W/a.img" && echo "b's device has a bootable copy of the disk"
v b start web && runs a web && runs b web && bug "b starts the guest on what a cancelled move has left, beside the one that runs on a"
fine "b refuses"
