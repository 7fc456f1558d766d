#!/bin/bash
# stock.sh CASE: controls of docs/promises.md. No agent runs. Each passes if stock libvirt does the harm by itself; should it ever
# stop, the case is decant's to fix.
#   stale-copy  a's libvirtd dies as it sends Finish. Root resumes the copy on a, and later destroys it, on storage without locks
#   first-start a fresh libvirtd's child for a QEMU takes a lock that another thread may have had at the fork
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
case $1 in
stale-copy)
    host a; host b
    mkdir "$W/server" "$W/shared/unlocked" "$W"/work-{a,b}; image=$W/server/disk
    on a qemu-img create -q -f qcow2 "$image" 16M; on a qemu-img bitmap --add "$image" one
    truncate -s 32M "$image"; chown 64055:64055 "$image"
    for h in a b; do
        on $h mount -nt overlay -o "index=off,lowerdir=$W/shared/unlocked,upperdir=$W/server,workdir=$W/work-$h" server /srv/vms/unlocked || fail mount
    done
    guest() { v "$1" qemu-monitor-command --hmp web "qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend \"$2\"" >/dev/null || fail "$2"; }
    boot a web "<disk type='file'><source file='/srv/vms/unlocked/disk'/><driver type='qcow2' cache='none'/><target dev='vda' bus='virtio'/></disk>"
    guest a 'write 8M 64k'
    # 306 is Finish. The outer relay kills libvirtd as it sends that, and the inner one keeps it back until the resume.
    echo "306: kill -9 ${LIBVIRTD[a]}" >"$W/steps"
    nsenter -t "${INIT[b]}" -n python3 "$LIB/relay.py" 10.9.0.3:16511 127.0.0.1:16509 late 306 "$W/struck" &
    nsenter -t "${INIT[b]}" -n python3 "$LIB/relay.py" 10.9.0.3:16510 10.9.0.3:16511 steps "$W/steps" &
    await 60 bash -c ': </dev/tcp/10.9.0.3/16510 && : </dev/tcp/10.9.0.3/16511' || fail "no relay"
    v a migrate --live --p2p web qemu+tcp://b:16510/system tcp://b 2>/dev/null &
    await 120 test -e "$W/struck" || fail "no Finish"
    end "${LIBVIRTD[a]}" 2>/dev/null; start_libvirtd a
    v a resume web >/dev/null || bug "libvirt refuses to resume the copy that has left"
    rm "$W/struck"; await 60 runs b web || fail "it does not run on b"
    guest b 'write -P 85 0 4M'; guest b flush
    before=$(cksum <"$image"); v a destroy web >/dev/null || fail "the destroy"
    [ "$(cksum <"$image")" != "$before" ] || bug "the copy that has left wrote nothing"
    fine "the copy that root destroyed has written the image that the guest uses on b"
    ;;
first-start)
    cc -shared -fPIC "$LIB/type-lock.c" -o "$W/type-lock.so" || fail cc
    QEMU_CONF="lock_manager = 'lockd'" host a
    boot a web; define a new
    # The library makes a child fail that takes that lock.
    end "${LIBVIRTD[a]}"; LD_PRELOAD=$W/type-lock.so start_libvirtd a
    ! v a start new 2>/dev/null || bug "the child takes no such lock"
    fine "a first start can hang libvirtd"
    ;;
*) fail "no such case" ;;
esac
