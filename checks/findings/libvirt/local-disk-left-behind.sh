#!/bin/bash
# local-disk-left-behind.sh cloned|detached|data-file: b has a file at the path of web's local disk, which is not to be overwritten.
#   cloned     web left it there, and it is the backing file of a domain that is shut off
#   detached   it was web's disk, but web left b without it
#   data-file  it is blank, and its data is in another file
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
images=/var/lib/libvirt/images; device=$(disk $images/web.qcow2)
on a qemu-io -c 'write -P 0x61 0 1M' $images/web.qcow2 >/dev/null || fail qemu-io
boot a web "$device"
fleet a b
move() { migrate web "$1"; runs "$1" web; }
is_unlisted() { decant vm list >"$W/list" && ! grep -q '^web ' "$W/list"; }
restart() { v "$1" destroy web >/dev/null && await 60 is_unlisted || fail destroy; boot "$1" web "$2"; }
case $1 in
cloned)
    move b || fail "the first move"
    on b qemu-img create -q -f qcow2 -u -F qcow2 -b web.qcow2 $images/clone.qcow2 16M || fail qemu-img
    define b clone "${device/web.qcow2/clone.qcow2}"; reason='the domain `clone` uses it'
    move a || fail "the second move" ;;
detached)
    move b || fail "the first move"
    restart b ""
    move a || fail "the second move"
    disk $images/web.qcow2 >/dev/null; restart a "$device"; reason='holds other data' ;;
data-file)
    on b qemu-img create -q -f qcow2 -o data_file=$images/other $images/web.qcow2 16M || fail qemu-img; reason='data file' ;;
esac
! move b || bug "the file was overwritten"
grep -q "$reason" "$W/outcome" || fail "the move failed for another reason"
fine "the move was refused"
