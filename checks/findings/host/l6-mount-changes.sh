#!/bin/bash
# usage: l6-mount-changes.sh [unheld].  Plays the controller. Once b has proven the shared disk, a copy is mounted at its path. b must not take the VM.
# unheld: b holds no proof, as once it has given up waiting for the controller.
. "$(dirname "$0")/lib.sh"
start_fleet; boot web a
cp "$W/vms/web" "$W/copy"
# api HOST METHOD PATH [BODY]
api() {
    local dir=$W/certs/controller name=$1.host.decant ip=127.0.0.2; [ $1 = a ] || ip=127.0.0.3
    curl -sS --fail-with-body --noproxy '*' --cacert $dir/ca.pem --cert $dir/cert.pem --key $dir/key.pem --resolve $name:7401:$ip \
        -X $2 "https://$name:7401$3" ${4:+--json "$4"}
}
vm=$(decant vm list --json | python3 -c 'import json, sys; print(json.dumps(json.load(sys.stdin)[0]["spec"]))') || setup_failed "no VM"
attempt=$(printf '{"id":"1","ticket":"%032d","vm":%s,"epoch":%s,"source":"a","destination":"b","parameters":{}}' 1 "$vm" $(($(date +%s%3N) + 1000)))
images=$(api a POST /v2/disks "$attempt") || setup_failed "no marks: $images"
reason='has changed since it was proven'
if [ "$1" = unheld ]; then
    reason='nothing has proven'
else
    api b POST /v2/incoming-disks "{\"attempt\":$attempt,\"images\":$images}" || setup_failed "no proof"
fi
mount --bind "$W/copy" "$W/vms/web" || setup_failed "no mount"
! api b POST /v2/incoming "$attempt" >"$W/out" || bug "b awaits the guest with another file for its disk"
grep "$reason" "$W/out" || setup_failed "it was refused for another reason: $(cat "$W/out")"
fixed "it was refused"
