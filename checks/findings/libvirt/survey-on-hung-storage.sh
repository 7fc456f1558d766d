#!/bin/bash
# survey-on-hung-storage.sh [control]: one domain's storage hangs as the agent starts. A domain that starts later must still be found.
. "$(dirname "$0")/lib/hosts.sh"
host a; cc -O2 -w -pthread "$LIB/../../host/src/storage.c" -o "$W/storage" || fail "cc"
truncate -s 16M "$W/image"; chmod 666 "$W/image"; mkdir "$W/shared/far"; on a "$W/storage" "$W/image" /srv/vms/far || fail "this needs FUSE"
boot a stuck "<disk type='file'><driver type='raw'/><source file='/srv/vms/far/disk'/><target dev='vda' bus='virtio'/><readonly/></disk>"
# Until the kernel has nothing of it cached.
[ "$1" = control ] || touch "$W/image.hang-all"; sleep 5
fleet a; await 100 listed stuck || fail "not listed"
boot a web; await 70 listed web; found=$?
grep -m 1 'cannot acquire' "$W/a-libvirtd.log"; rm -f "$W/image.hang-all"
[ $found = 0 ] || bug "one domain's storage hangs, and the agent finds no other domain"
fine "it was found"
