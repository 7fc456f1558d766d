#!/bin/bash
# network-disk-drain.sh: a guest must leave though the NBD server of its idle disk has been restarted, and must not if its own host is that server.
# shellcheck disable=SC1091
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"; . "$LIB/nbd.sh"
host a; host b; exports 10.9.0.1 idle
boot a web "$(nbd_disk vda idle | sed "s|</source>|<reconnect delay='60'/>&|")"; end "$SERVER"; exports 10.9.0.1 idle
truncate -s 16M "$W/own"; on a qemu-nbd --fork -t --shared 0 -f raw -x own -b 10.9.0.2 "$W/own" >>"$W/nbd.log" 2>&1 || fail qemu-nbd
boot a db "$(nbd_disk vda own 10.9.0.2)"
fleet a b; { await 60 listed web && await 60 listed db; } || fail "not listed"
migrate web b; runs b web || bug "a guest on a healthy server does not move"
decant host drain a --dry-run 2>&1 | grep "served by its own host" || bug "the dry run passes a disk that the host serves"
decant vm migrate db --to b 2>&1 | grep "served by its own host" || bug "a guest has left the host that serves its disk"
fine "only the guest that can do without its host has left"
