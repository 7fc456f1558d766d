#!/bin/bash
# written-out.sh chroot|namespace|none [by-stream]: the operator runs a virtiofsd with that sandbox. What waits in its host's page cache must
# have reached the storage once the guest has moved. A file system on a loop device stands for NFS, and its file for the server.
# A check is `condition && condition || bug`.
# shellcheck disable=SC2015
# shellcheck source=checks/findings/backends/lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
get_virtiofsd; host a; host b; truncate -s 16M "$W/server"; mkfs.ext4 -q "$W/server" || fail mkfs
for h in a b; do
    on $h mkdir /srv/files; [ $h = b ] || { block_device a /run/server "$W/server"; on a mount -n /run/server /srv/files || fail mount; }
    daemon $h backend virtiofsd --socket-path /run/files --shared-dir /srv/files --sandbox "$1"
    await 60 on $h chmod 666 /run/files || fail "no backend on $h"
done
boot a web "<filesystem type='mount'><driver type='virtiofs' queue='128'/><source socket='/run/files'/><target dir='files'/></filesystem>" "$SHARED_RAM"
fleet a b; await 60 listed web || fail "web is not listed"
hold web Precopy; decant vm migrate web --to b >"$W/outcome" 2>&1 & move=$!
held web Precopy; on a sh -c "echo written-in-precopy >/srv/files/new"; release web Precopy
wait $move || bug "it has not moved: $(cat "$W/outcome")"
grep -q written-in-precopy "$W/server" && fine "the write has left its host" || bug "the write is still in a's page cache"
