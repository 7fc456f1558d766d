#!/bin/bash
# copy-places.sh [released]: the proxy's caller has a disk copied to a blank export, which a domain on a third host has open.
# With `released` the source has release 0.3.0, which would make that copy.
# shellcheck disable=SC1091
. "$(dirname "$0")/lib/hosts.sh"; . "$LIB/nbd.sh"
for h in a b; do TABLE=$PROXY host $h; done
echo data >"$W/old"; truncate -s 16M "$W"/{old,new}; exports 10.9.0.1 old
qemu-nbd --fork -x new -b 10.9.0.1 -p 10810 -t --shared 0 -f raw "$W/new" >>"$W/nbd.log" 2>&1 || fail qemu-nbd
host c; boot c other "$(nbd_disk vda new | sed s/10809/10810/)"
[ "$1" != released ] || use_release_0_3 a
before=$(md5sum <"$W/new"); boot a web "$(nbd_disk vda old)"
v a dumpxml --migratable web | sed "s/'old'/'new'/; s/10809/10810/" >"$W/new.xml"
by_proxy web --copy-storage-all --xml "$W/new.xml"
[ "$(md5sum <"$W/new")" = "$before" ] || bug "the copy has overwritten another's image"
{ grep -q "an image on the network" "$W/outcome" && runs a web; } || bug "the call is not refused with its cause"
fine "the call is refused, and the place is as it was"
