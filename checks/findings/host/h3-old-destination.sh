#!/bin/bash
# usage: h3-old-destination.sh C4D8218_BINARY.  Host b has not been upgraded yet, so it would keep the size that a qcow2 image on FUSE has as a move begins.
. "$(dirname "$0")/lib.sh"
mkdir "$W/server" "$W/vms/fuse"; ticker_disk "$W/server/raw"
qemu-img convert -O qcow2 "$W/server/raw" "$W/server/qcow2" || setup_failed "this needs qemu-img"
exec {fd}<>/dev/fuse; mount -ni -t fuse -o fd=$fd,rootmode=40000,user_id=0,group_id=0,allow_other server "$W/vms/fuse" || setup_failed "this needs FUSE"
python3 "$HERE/../libvirt/lib/client.py" $fd "$W/server" & exec {fd}>&-
start_fleet; stop b; agent b "$(realpath "$1")"; sleep 1; within 20 hosts_answer || setup_failed "the old agent did not start"
for it in raw qcow2; do boot $it a 32MiB "{\"path\":\"$W/vms/fuse/$it\",\"format\":\"$it\",\"cache\":\"writeback\"}"; done
decant vm migrate raw --timeout 60s &>"$W/out" || bug "an image that cannot grow does not move: $(tail -1 "$W/out")"
! decant vm migrate qcow2 --timeout 60s &>"$W/out" || bug "the guest went to a host that keeps an old size"
grep 'on FUSE' "$W/out" || setup_failed "it stayed for another reason: $(cat "$W/out")"
fixed "only the VM whose image cannot grow has moved"
