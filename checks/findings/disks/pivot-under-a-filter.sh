#!/bin/bash
# pivot-under-a-filter.sh local|shared: under libvirt 9.0 a disk has `copy_on_read`, and is replaced twice by `virsh blockcopy --pivot`.
# The XML then names the second copy, and the guest writes to the first. The move must be refused, and name that one.
export SUITE=bookworm
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b; directory=$IMAGES; [ "$1" = local ] || directory=/srv/vms
on a qemu-img create -q -f qcow2 "$directory/web" 24M
boot a web "$(drive 0 qcow2 "$directory/web" "copy_on_read='on' cache='none'")"
for copy in first second; do
    v a blockcopy web vda "$directory/$copy" --transient-job --pivot --wait >/dev/null || fail "the $copy block copy"
    ask a web "w 0 0 1024 ${#copy}" "f 0"
done
fleet a b; migrate web b
host=a; runs a web || host=b
found=$(ask $host web "s 0 0 1024")
[ "$found" = 0+1024=6 ] || bug "the guest reads $found on $host"
grep -q "writes to .$directory/first" "$W/outcome" || bug "the refusal does not say why: $(cat "$W/outcome")"
fine "it is refused"
