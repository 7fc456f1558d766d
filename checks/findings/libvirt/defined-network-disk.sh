#!/bin/bash
# defined-network-disk.sh: only a domain's definition has an NBD disk. The domain must move only if that server's name means the same on b.
# shellcheck disable=SC1091
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"; . "$LIB/nbd.sh"
TABLE=$UNIQUE; host a; host b; ip addr add 10.9.0.9/24 dev lan; echo "10.9.0.1 san" >>"$W/a/etc/hosts"; echo "10.9.0.9 san" >>"$W/b/etc/hosts"
exports 10.9.0.1 data; exports 10.9.0.9 data
boot a web; nbd_disk vda data san >"$W/disk.xml"; v a attach-device --config web "$W/disk.xml" || fail attach-device
fleet a b; await 60 listed web || fail "web is not listed"
for option in --dry-run ""; do
    decant vm migrate web --to b $option 2>&1 | grep "here, and from" || bug "its next start would get another server's disk"
done
sed -i 's/10.9.0.9/10.9.0.1/' "$W/b/etc/hosts"
migrate web b; runs b web || bug "it does not move with its own server"
fine "it moved only to its own server"
