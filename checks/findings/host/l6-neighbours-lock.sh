#!/bin/bash
# usage: l6-neighbours-lock.sh C4D8218_BINARY writer|reader|foreign|remote.  Host a has not been upgraded. b has a file of its own at the path of the VM's disk,
# and one of its VMs uses that until the move has begun. That VM's locks must not pass for the source's.
# With `foreign` it is some other program on b that has a writer's lock. With `remote` no process of b holds that lock, as if a third host did.
. "$(dirname "$0")/lib.sh"
if [ "$2" != reader ]; then
    mkdir "$W/vms/shared" "$W/view-b"; ticker_disk "$W/vms/shared/disk"; ticker_disk "$W/view-b/disk"
else
    ticker_disk "$W/original"; ticker_disk "$W/copy"; storage "$W/original"; ln -sf "$W/copy" "$W/b.disk"; more=',"read_only":true'
fi
start_fleet; stop a; agent a "$(realpath "$1")"; sleep 1; within 20 hosts_answer || setup_failed "the old agent did not start"
disk="{\"path\":\"$W/vms/shared/disk\",\"cache\":\"writeback\"$more}"
boot web a 32MiB "$disk"; fill web 16
if [[ $2 = foreign || $2 = remote ]]; then
    python3 - "$W/view-b/disk" "$2" "$W/locked" <<'END' & holder=$!
import fcntl, os, signal, socket, struct, sys
image, ends = os.open(sys.argv[1], os.O_RDWR), socket.socketpair()
fcntl.fcntl(image, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, 100, 2, 0))
if sys.argv[2] == "remote":  # A descriptor that waits in a socket keeps its lock, and is no process's.
    socket.send_fds(ends[0], [b"."], [image])
    os.close(image)
open(sys.argv[3], "w")
signal.pause()
END
    within 60 test -e "$W/locked" || setup_failed "no lock"
else
    boot neighbour b 32MiB "$disk"
fi
if decant vm migrate web --to b --no-wait --bandwidth 8mbit &>"$W/out"; then
    if [ -n "$holder" ]; then kill $holder; else decant vm destroy neighbour; fi
    within 120 phase_is web 'completed|failed'
    ! phase_is web completed || bug "the guest has moved onto its neighbour's disk"
    setup_failed "it stayed for another reason: $(decant migration show web)"
fi
grep 'its disks cannot go there' "$W/out" || setup_failed "it stayed for another reason: $(cat "$W/out")"
fixed "it was refused"
