#!/bin/bash
# copy-places.sh CASE: the proxy's caller has a disk copied to a place that may be someone's.
#   slow-export  an NBD export that takes minutes to read, and has data at its end
#   third-host   a blank export, which a domain on a third host has open
#   one-client   an export of a `qemu-nbd` that exits after its first client
#   released     an export with data, on a server that is vouched for, where b has the last release
# shellcheck disable=SC1091
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"; . "$LIB/nbd.sh"
[ "$1" != released ] || export COMMON="vouched_servers = ['10.9.0.1:*']"
for h in a b; do TABLE=$PROXY host $h; done
echo data >"$W/old"; truncate -s 16M "$W"/{old,new}; exports 10.9.0.1 old
serve() { qemu-nbd --fork -x new -b 10.9.0.1 -p 10810 "$@" >>"$W/nbd.log" 2>&1 || fail qemu-nbd; }
case $1 in
slow-export)
    { head -c 15M /dev/zero; echo precious; } | dd of="$W/new" conv=notrunc status=none
    serve -t --shared 0 --object throttle-group,id=slow,x-bps-read=100000 \
        --image-opts "driver=throttle,throttle-group=slow,file.driver=file,file.filename=$W/new"
    words="cannot be read in" ;;
third-host) serve -t --shared 0 -f raw "$W/new"; host c; boot c other "$(nbd_disk vda new | sed s/10809/10810/)"; words=other ;;
one-client) serve -f raw "$W/new"; words=persistent ;;
released) echo precious | dd of="$W/new" conv=notrunc status=none; serve -t --shared 0 -f raw "$W/new"; use_last_release b; words="upgrade decant" ;;
*) fail "which?" ;;
esac
before=$(md5sum <"$W/new"); boot a web "$(nbd_disk vda old)"
v a dumpxml --migratable web | sed "s/'old'/'new'/; s/10809/10810/" >"$W/new.xml"
by_proxy web --copy-storage-all --xml "$W/new.xml"
[ "$(md5sum <"$W/new")" = "$before" ] || bug "the copy has overwritten another's image"
{ grep -q "$words" "$W/outcome" && runs a web; } || bug "the call is not refused with its cause"
fine "the call is refused, and the place is as it was"
