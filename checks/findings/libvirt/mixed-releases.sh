#!/bin/bash
# mixed-releases.sh plain|bitmap|paused [old-controller] [by-stream]: b has the last release. A dry run promises each way, and the guest goes there and back.
#   bitmap  its shared disk has a checkpoint
#   paused  it is paused, and has UEFI variables
# With old-controller, the controller has that release too, as when a rollout's own upgrade has reached a.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; use_last_release b
if [ "$1" = paused ]; then
    truncate -s 256K "$W/shared/vars.fd"
    OS="<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/srv/vms/vars.fd'/>"
fi
boot a web "$(disk /srv/vms/web.qcow2)"; wanted=running
case $1 in
bitmap) v a checkpoint-create-as web monday || fail checkpoint ;;
paused) v a suspend web || fail suspend; wanted=paused ;;
esac
[[ $* != *old-controller ]] || decant() { target/released/decant "$@"; }
fleet a b
for way in a:b b:a; do
    from=${way%:*} to=${way#*:}
    await 60 listed web "$from .*$wanted" || fail "not listed on $from"
    await 60 decant host drain "$from" --dry-run || bug "the dry run refuses to move it from $from"
    await 60 decant vm migrate web --to "$to" --dry-run || bug "the dry run refuses to move it to $to"
    decant vm migrate web --to "$to" || bug "it has not moved to $to"
    [[ $(state "$to" web) = $wanted* ]] || bug "on $to it is $(state "$to" web)"
    [ "$1" != bitmap ] || v "$to" checkpoint-info web monday || bug "its checkpoint has not reached $to"
done
fine "it has moved both ways"
