#!/bin/bash
# A backup has put an overlay on web's local disk, so its XML lists the chain. On b the base's path is the disk of db, which is shut off.
# The backup ends with a commit, which must not reach db's disk. With `control` there is no overlay, and the move is refused.
# With `twin` db's disk has the base's very contents. With `spare` there is no db, but a copy of the base, and web must move.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; file=/var/lib/libvirt/images/disk0.qcow2
[ "$1" = spare ] || { define b db "$(HOST=b disk $file)"; on b qemu-io -c 'write -P 9 0 1M' $file >/dev/null; }
boot a web "$(disk $file)"
[ "$1" = control ] || v a snapshot-create-as web backup --disk-only --no-metadata >/dev/null || fail "no overlay"
case $1 in twin | spare) cp "$W/a$file" "$W/b$file" ;; esac; before=$(md5sum <"$W/b$file")
fleet a b; migrate web b
[ "$1" != spare ] || { runs b web && fine "it has moved"; bug "it does not move, though b has the same base"; }
runs b web || { grep -q 'its disks cannot go there' "$W/outcome" && fine "it stayed"; fail "it stayed for another reason"; }
[ "$1" != twin ] || bug "web was given db's disk as its backing file"
v b dumpxml web | grep 'source file'; v b start db
v b blockcommit web vda --active --pivot --wait >/dev/null
[ "$(md5sum <"$W/b$file")" = "$before" ] || bug "web was given db's disk as its backing file, and has overwritten it: $(on b qemu-io -U -r -c 'read -P 9 0 1M' $file | head -n 1)"
fine "db has its disk"
