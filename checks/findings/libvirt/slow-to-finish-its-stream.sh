#!/bin/bash
# slow-to-finish-its-stream.sh: a QEMU after 10.0 still says `finish-migrate` for a while once Perform has ended, as it does on a busy core.
# Its guest must move all the same.
# shellcheck disable=SC2015 # Each `||` is for the failure of any command before it.
export SUITE=forky
. checks/findings/libvirt/lib/hosts.sh
TABLE="socket = '$W/a.sock'" host a; host b
python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" swap '"postmigrate"' '"finish-migrate"' 20 &
boot a web "" "$BY_LIBVIRT"
fleet a b; migrate web b
runs b web && advances b web || bug "the move has failed"
fine "it has moved"
