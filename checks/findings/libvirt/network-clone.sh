#!/bin/bash
# network-clone.sh [by-stream]: a guest has two qcow2 images on NBD, one with a bitmap, and a large raw one. It must not move while b's
# connections are sent to clones of them, and must once they are not.
# shellcheck disable=SC1091
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"; . "$LIB/nbd.sh"
TABLE=$UNIQUE; host a; host b
for name in plain marked; do qemu-img create -qf qcow2 "$W/$name" 16M; done
qemu-img bitmap --add "$W/marked" one; truncate -s 64M "$W"/{plain,marked}; truncate -s 9G "$W/large"; exports 10.9.0.1 plain marked large
FILL="D 16" boot a web "$({ nbd_disk vda plain; nbd_disk vdb marked; } | sed s/raw/qcow2/; nbd_disk vdc large)"
ip addr add 10.9.0.9/24 dev lan; mkdir "$W/clones"; cp "$W"/{plain,marked,large} "$W/clones"; W=$W/clones exports 10.9.0.9 plain marked large
on b nft 'table ip lab { chain out { type nat hook output priority 0; tcp dport 10809 dnat to 10.9.0.9; }; }' || fail nft
fleet a b; has_its_disk a web; migrate web b
grep -q 'holds other data here' "$W/outcome" || bug "the clone has passed for the guest's disk"
has_its_disk a web; on b nft flush ruleset; migrate web b
runs b web || bug "the guest does not move onto its own disks"
has_its_disk b web
fine "only its own disks will do"
