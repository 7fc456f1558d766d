#!/bin/bash
# copy-over-data.sh all|inc [other-base]: b has an image with data, which no domain names, at the path of web's local disk. virsh moves web there through
# the proxy, with `--copy-storage-all` or `-inc`. That data must be kept, and the guest must get its own.
# With `other-base`, b's image is blank, but lies on a backing file with other contents, as a cloud's swap disk does.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
TABLE=$PROXY; host a; host b
file=/var/lib/libvirt/images/web.qcow2 base=/var/lib/libvirt/images/base over=()
devices=$(disk $file); head -c 16M /dev/urandom | tee "$W/a$base" >"$W/b$base"
[ "$1" = all ] || over=(-F raw -b "$base")
for h in a b; do on $h qemu-img create -q -f qcow2 "${over[@]}" $file 16M || fail qemu-img; done
on a qemu-io -c 'write -P 1 4M 1M' $file >/dev/null || fail qemu-io
kept=$file; [ "$2" != other-base ] || kept=$base
on b qemu-io -c 'write -P 2 1M 1M' $kept >/dev/null || fail qemu-io
on a qemu-img convert $file /srv/vms/original; cp "$W/b$kept" "$W/other"
boot a web "$devices"; by_proxy web "--copy-storage-$1"
runs b web || bug "it has not moved"
on b qemu-img compare -U $file /srv/vms/original || bug "the guest has other data"
for it in "$W/b$kept"*; do ! cmp -s "$W/other" "$it" || fine "b's data is kept"; done
bug "the copy has overwritten an image with data"
