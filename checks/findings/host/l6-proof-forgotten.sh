#!/bin/bash
# usage: l6-proof-forgotten.sh [no-restart].  Plays the controller, as l6-mount-changes.sh does. Once b has proven the shared disk, its agent restarts,
# and a copy is mounted at the path, which a third host seems to write. b must not take that lock for a proof.
. "$(dirname "$0")/lib.sh"
start_fleet; boot web a
cp "$W/vms/web" "$W/copy"
api() {
    local dir=$W/certs/controller name=$1.host.decant ip=127.0.0.2; [ $1 = a ] || ip=127.0.0.3
    curl -sS --fail-with-body --noproxy '*' --cacert $dir/ca.pem --cert $dir/cert.pem --key $dir/key.pem --resolve $name:7401:$ip \
        -X $2 "https://$name:7401$3" ${4:+--json "$4"}
}
vm=$(decant vm list --json | python3 -c 'import json, sys; print(json.dumps(json.load(sys.stdin)[0]["spec"]))') || setup_failed "no VM"
attempt=$(printf '{"id":"1","ticket":"%032d","vm":%s,"epoch":%s,"source":"a","destination":"b","parameters":{}}' 1 "$vm" $(($(date +%s%3N) + 1000)))
images=$(api a POST /v2/disks "$attempt") || setup_failed "no marks: $images"
api b POST /v2/incoming-disks "{\"attempt\":$attempt,\"images\":$images}" || setup_failed "no proof"
[ "$1" = no-restart ] || { stop b; agent b; within 60 api b GET /v2/watermark &>/dev/null || setup_failed "b is not back"; }
mount --bind "$W/copy" "$W/vms/web" || setup_failed "no mount"
python3 - "$W/copy" "$W/locked" <<'END' &
import fcntl, os, signal, socket, struct, sys
image, ends = os.open(sys.argv[1], os.O_RDWR), socket.socketpair()
fcntl.fcntl(image, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, 100, 2, 0))
socket.send_fds(ends[0], [b"."], [image])  # A descriptor that waits in a socket keeps its lock, and is no process's.
os.close(image)
open(sys.argv[2], "w")
signal.pause()
END
within 60 test -e "$W/locked" || setup_failed "no lock"
! api b POST /v2/incoming "$attempt" >"$W/out" || bug "b awaits the guest with another file for its disk"
grep 'its disks cannot go there' "$W/out" || setup_failed "it was refused for another reason: $(cat "$W/out")"
fixed "it was refused"
