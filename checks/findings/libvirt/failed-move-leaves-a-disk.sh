#!/bin/bash
# failed-move-leaves-a-disk.sh kill|hook|blank|device: b has a definition of a domain whose local disk is on a, and a move to b fails.
# b must then not start the guest, and no file there may have the disk's name. The next move must work, and so must a start after it.
#   kill    b's agent dies as it has made the file      hook    a hook of libvirt's refuses Prepare
#   blank   b has a blank file, and the copy is cancelled       device  the same with a device, which keeps its name
# shellcheck disable=SC2016 # `await` evaluates its command anew each time.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
file=/var/lib/libvirt/images/web.raw source="type='file'><source file"
head -c 16M /dev/urandom >"$W/a.img"; truncate -s 16M "$W/b.img"
case $1 in
device) source="type='block'><source dev"; for it in a b; do block_device $it $file "$W/$it.img"; done ;;
blank) mv "$W/b.img" "$W/b$file" ;;&
*) mv "$W/a.img" "$W/a$file" ;;
esac
boot a web "<disk $source='$file'/><driver type='raw' cache='none'/><target dev='vda' bus='virtio'/></disk>"
v b define "$W/domain.xml" || fail define
fleet a b; await 60 listed web || fail "web is not listed"
PREPARE=303
case $1 in
kill) echo "$PREPARE: kill -9 ${AGENT[b]}; touch $W/killed" >"$W/steps" ;;
hook) printf '#!/bin/sh\n[ "$2" != prepare ] || ! rm /run/refuse\n' | install /dev/stdin "$W/b/etc/libvirt/hooks/qemu.d/site"; touch "$W/b/run/refuse" ;;
*) hold web Precopy ;;
esac
decant vm migrate web --to b --no-wait
case $1 in
kill)
    { await 60 test -e "$W/killed" && await 60 eval '[[ $(state b web) = shut* ]]' && [ -e "$W/b$file" ]; } || fail "no file is made"
    ! v b start web || bug "b starts the guest on a blank file, with no agent"
    start_agent b ;;
blank | device) held web Precopy; decant migration cancel web; release web Precopy ;;
esac
await 60 eval 'phase failed || phase cancelled' || fail "the move does not end"
[ "$1" = device ] || await 30 test ! -e "$W/b$file" || bug "a file of the failed move has the disk's name"
await 60 eval '! in_ledger b arrival...id && [ ! -e "$W/b/var/lib/libvirt/qemu/save/web.save" ]' || fail "b does not clear up"
! v b start web || bug "b starts the guest on what a failed move has left"
[ "$1" != device ] || on b dd if=/dev/zero of=$file bs=1M count=16 conv=fsync status=none
migrate web b; runs b web || bug "it cannot move again"
await 60 eval '! in_ledger b .' || bug "b's ledger stays"
{ v b destroy web && await 20 v b start web; } || bug "b does not start the guest that it has"
fine "b starts it only on its whole disk"
