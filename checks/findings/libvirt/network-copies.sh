#!/bin/bash
# network-copies.sh [by-stream]: the proxy's caller asks for copies of NBD disks. One that both hosts share must be left out,
# and one to the network must be refused, even if its place is blank.
# shellcheck disable=SC1091
. "$(dirname "$0")/lib/hosts.sh"; . "$LIB/nbd.sh"
for h in a b; do TABLE="$PROXY"$'\n'"vouched_servers = ['10.9.0.1:10809']" host $h; done
call() {
    on a timeout 120 virsh -q -c 'qemu+unix:///system?socket=/run/proxy.sock' migrate --live --p2p "${@:2}" "$1" qemu+tcp://b/system 2>&1 | tee "$W/outcome"
}
# refuses WORDS NAME OPTION...
refuses() { call "${@:2}"; { grep -q "$1" "$W/outcome" && runs a "$2"; } || bug "not refused with '$1': ${*:2}"; }
to_export() { v a dumpxml --migratable web | sed "s/'old'/'$1'/" >"$W/$1.xml"; echo "--xml=$W/$1.xml"; }
own_disk() { HOST=b disk "/var/lib/libvirt/images/$1" >/dev/null; disk "/var/lib/libvirt/images/$1" vdb; }
export FILL="D 16"
echo data >"$W/old"; cp "$W/old" "$W/a.raw"; truncate -s 16M "$W"/{old,a.raw,b.raw}
exports 10.9.0.1 old new both cached; start_proxy

boot a web "$(nbd_disk vda old)"; before=$(md5sum <"$W/new")
refuses "an image on the network" web --copy-storage-all "$(to_export new)"
refuses "on the source would be" web "$(to_export new)"
{ [ "$(md5sum <"$W/new")" = "$before" ] && [ -z "$(v b list --all --name)" ]; } || bug "a refused call has left something"

boot a db "$(nbd_disk vda both; own_disk db)"
on a stdbuf -oL virsh qemu-monitor-event db --loop >"$W/events" & disown
call db --copy-storage-all --migrate-disks-detect-zeroes vda; has_its_disk b db
grep -q BLOCK_JOB_READY "$W/events" || fail "no copy was seen"
[ "$(grep -c BLOCK_JOB_READY "$W/events")" = 1 ] || bug "a shared disk was copied onto itself"

boot a mail "$(nbd_disk vda cached 10.9.0.1 unsafe; own_disk mail)"
refuses "cache='unsafe'" mail --copy-storage-all --migrate-disks vdb

for h in a b; do on $h qemu-nbd --fork -t --shared 0 -f raw -x own -b 127.0.0.1 "$W/$h.raw" >>"$W/nbd.log" 2>&1 || fail qemu-nbd; done
boot a news "$(nbd_disk vda own 127.0.0.1)"
refuses "an image on the network" news --copy-storage-all
fine "each disk was copied, shared or refused"
