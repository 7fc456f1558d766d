#!/bin/bash
# cache.sh a|b|qcow2 [proxy] [by-stream]: each host has a qemu-storage-daemon on one LUN. That host's uses its page cache, or both serve a qcow2
# image. The move must be refused, and work once that daemon has direct I/O.
# A check is `condition && condition || bug`.
# shellcheck disable=SC2015
# shellcheck source=checks/findings/backends/lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
[ "$2" != proxy ] || TABLE+=$'\n'$PROXY
host a; host b; truncate -s 16M "$W/lun"; [ "$1" != qcow2 ] || { on a qemu-img create -q -f qcow2 "$W/lun" 16M; truncate -s 16M "$W/lun"; }
for h in a b; do
    block_device $h /run/lun "$W/lun"
    lun=driver=host_device,filename=/run/lun; [ "$1" != qcow2 ] || lun=driver=qcow2,file.driver=host_device,file.filename=/run/lun,file.locking=off
    serve $h "$lun,cache.direct=$([ $h = "$1" ] && echo off || echo on)"
    [ $h != "$1" ] || cached=$!
done
boot a web "$(served_disk "")" "$SHARED_RAM"
if [ "$2" = proxy ]; then
    by_proxy web; runs a web && grep -q "page cache" "$W/outcome" && fine "it is refused" || bug "it is not refused"
fi
fleet a b
[ "$1" != qcow2 ] || { is_refused "is not raw"; fine "it is refused"; }
is_refused "/run/lun through its host's page cache"
[ "$1" = b ] || fine "it is refused"
end "$cached"; on b rm /run/vda; serve b driver=host_device,filename=/run/lun,cache.direct=on
migrate web b; runs b web || bug "it is refused with direct I/O too"
fine "it moves only with direct I/O"
