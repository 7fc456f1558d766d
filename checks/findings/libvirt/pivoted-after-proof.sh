#!/bin/bash
# pivoted-after-proof.sh [control|late]: just before libvirt's Begin, which bars it, a block copy pivots the disk to a path at which b has
# another file. The guest must not run on that. With `control` the pivot comes before the order. With `late` it is tried just before Perform.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = \"$W/a.sock\"" host a; host b
file=/srv/vms/new/web.qcow2; mkdir -m 777 "$W"/{shared/new,own}; on b mount -n --bind "$W/own" /srv/vms/new || fail "mount"
HOST=b disk $file >/dev/null; chown 64055 "$W/own/web.qcow2"; touch "$W/steps"
python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
boot a web "$(disk /srv/vms/web.qcow2)" "$BY_LIBVIRT"
fleet a b; await 60 listed web || fail "web is not listed"
pivot="nsenter -t ${INIT[a]} -m -n -u virsh -q blockcopy web vda $file --transient-job --wait --pivot >/dev/null && touch $W/changed"
# 302 is Begin, and 305 Perform.
if [ "$1" = control ]; then eval "$pivot"; elif [ "$1" = late ]; then echo "305: $pivot" >"$W/steps"; else echo "302: $pivot" >"$W/steps"; fi
decant vm migrate web --to b --no-wait &&
    { await 120 eval "runs b web || phase failed || decant --json migration list | grep '\"resume_error\": *\"'" || fail "the move does not end"; }
[ -e "$W/changed" ] || [[ $1 = late && ! -s $W/steps ]] || fail "the disk has not pivoted"
runs b web || await 60 advances a web || bug "the guest does not run on: a $(state a web), b $(state b web)"
runs b web || fine "it does not run on b: a $(state a web), b $(state b web)"
for fd in /proc/"$(qemu_pid b web)"/fd/*; do
    [ ! "$fd" -ef "$W/own/web.qcow2" ] || bug "the guest has moved onto a file that nobody has proven"
    [ ! "$fd" -ef "$W/shared/web.qcow2" ] || has_proven=yes
done
[ -e "$W/changed" ] || [ -z "$has_proven" ] || fine "the pivot was refused, and it has moved with its proven file"
fail "it runs on neither file"
