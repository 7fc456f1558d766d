#!/bin/bash
# network-copies.sh [passed-on] [by-stream]: the proxy's caller asks for copies of NBD disks. Each must be made into a blank place, be left out
# if the disk is shared, or be refused.
# shellcheck disable=SC1091
. "$(dirname "$0")/lib/hosts.sh"; . "$LIB/nbd.sh"
for h in a b; do TABLE="$PROXY"$'\n'"vouched_servers = ['10.9.0.1:10809']" host $h; done
call() {
    on a timeout 120 virsh -q -c 'qemu+unix:///system?socket=/run/proxy.sock' migrate --live --p2p "${PASSED_ON[@]}" "${@:2}" "$1" qemu+tcp://b/system 2>&1 | tee "$W/outcome"
}
# refuses WORDS NAME OPTION...
refuses() { call "${@:2}"; { grep -q "$1" "$W/outcome" && runs a "$2"; } || bug "not refused with '$1': ${*:2}"; }
to_export() { v a dumpxml --migratable web | sed "s/'old'/'$1'/" >"$W/$1.xml"; echo "--xml=$W/$1.xml"; }
own_disk() { HOST=b disk "/var/lib/libvirt/images/$1" >/dev/null; disk "/var/lib/libvirt/images/$1" vdb; }
export FILL="D 16"
echo data | tee "$W/used" "$W/old" >"$W/a.raw"; truncate -s 16M "$W"/{used,old,a.raw,b.raw}
exports 10.9.0.1 old new used both cached taken spare one two; start_proxy

boot a web "$(nbd_disk vda old)"
refuses "holds data" web --copy-storage-all "$(to_export used)"
define b other "$(nbd_disk vda taken)"
refuses "uses it" web --copy-storage-all "$(to_export taken)"
refuses "on the source would be" web "$(to_export new)"
refuses "persistent-xml" web --copy-storage-all --persistent "$(to_export new)"
call web --copy-storage-all "$(to_export new)"; has_its_disk b web

boot a db "$(nbd_disk vda both; own_disk db)"
if [ ${#PASSED_ON[@]} != 0 ]; then refuses "onto itself" db --copy-storage-all
else
    on a stdbuf -oL virsh qemu-monitor-event db --loop >"$W/events" & disown
    call db --copy-storage-all --migrate-disks-detect-zeroes vda; has_its_disk b db
    grep -q BLOCK_JOB_READY "$W/events" || fail "no copy was seen"
    [ "$(grep -c BLOCK_JOB_READY "$W/events")" = 1 ] || bug "a shared disk was copied onto itself"
fi

boot a pair "$(nbd_disk vda one; nbd_disk vdb two)"
v a dumpxml --migratable pair | sed -E "s/'(one|two)'/'spare'/" >"$W/pair.xml"
refuses "its own image" pair --copy-storage-all --xml "$W/pair.xml"

boot a mail "$(nbd_disk vda cached 10.9.0.1 unsafe; own_disk mail)"
refuses "cache='unsafe'" mail --copy-storage-all --migrate-disks vdb

for h in a b; do on $h qemu-nbd --fork -t --shared 0 -f raw -x own -b 127.0.0.1 "$W/$h.raw" >>"$W/nbd.log" 2>&1 || fail qemu-nbd; done
boot a news "$(nbd_disk vda own 127.0.0.1)"
call news --copy-storage-all; has_its_disk b news
fine "each disk was copied, shared or refused"
