#!/bin/bash
# The file system of the source's /etc and /var fills up as a move completes. The source must still end its QEMU, and remove its definition.
# shellcheck disable=SC2016 # `await` evaluates its command anew each time.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
{ mkdir -p "$W"/{root,a/etc,a/var} && mkfs.ext4 -q -m 0 "$W/root.img" 128M && mount -no loop "$W/root.img" "$W/root"; } || fail ext4
for it in etc var; do mkdir "$W/root/$it"; mount -n --bind "$W/root/$it" "$W/a/$it"; done
host a; host b
boot a web "$(disk /srv/vms/web.qcow2)"; fleet a b; await 60 listed web || fail "web is not listed"
await 60 test -s "$W/a/var/lib/libvirt/decant-reserve" || fail "no reserve"
hold web BeforeConfirm; await 30 decant vm migrate web --to b --no-wait || fail "no move"; held web BeforeConfirm
cat /dev/zero >"$W/root/filler" 2>/dev/null; sync -f "$W/root"
while mkdir "$W/root/room-$((++count))" 2>/dev/null; do :; done
release web BeforeConfirm
await 30 eval '[ -z "$(v a list --all --name)" ]' || bug "the source keeps its copy, which is $(state a web)"
fine "the source has let go"
