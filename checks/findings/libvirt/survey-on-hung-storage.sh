#!/bin/bash
# survey-on-hung-storage.sh [control|fallback|held]: one domain's storage hangs as the agent starts. A domain that starts later must still be found,
# and the host is not drained. With `fallback`, the engine declines that domain before it looks at its files.
# Once the storage answers, the domain's image is recorded (L26). With `held`, root's own migration hangs with the domain's job.
. "$(dirname "$0")/lib/hosts.sh"
host a; cc -O2 -w -pthread "$LIB/../../host/src/storage.c" -o "$W/storage" || fail "cc"
truncate -s 16M "$W/image"; chmod 666 "$W/image"; mkdir "$W/shared/far"; on a "$W/storage" "$W/image" /srv/vms/far || fail "this needs FUSE"
boot a stuck "<disk type='file'><driver type='raw'/><source file='/srv/vms/far/disk'/><target dev='vda' bus='virtio'/><readonly/></disk>" \
    "$([ "$1" != fallback ] || echo "$BY_LIBVIRT")"
# Until the kernel has nothing of it cached.
[ "$1" = control ] || touch "$W/image.hang-all"; sleep 5
fleet a; await 100 listed stuck || fail "not listed"
if [ "$1" = held ]; then
    host b; daemon a virsh virsh migrate --live --unsafe stuck qemu+tcp://b/system
    await 120 grep -q 'cannot acquire' "$W/a-libvirtd.log" || fail "no job is held"
    # libvirt waits 30 s for a job.
    SECONDS=0; boot a web; await 25 listed web; took=$SECONDS; rm -f "$W/image.hang-all"
    [ $took -lt 24 ] || bug "one domain's job delays the survey of the others"
    fine "it was found"
fi
boot a web; await 70 listed web; found=$?
grep -m 1 'cannot acquire' "$W/a-libvirtd.log"
[ $found = 0 ] || bug "one domain's storage hangs, and the agent finds no other domain"
v a destroy web >/dev/null; await 100 eval '! listed web' && listed stuck || bug "the list is not true: $(decant vm list)"
timeout 10 decant host drain a && bug "the drain of a host with a domain has succeeded"
decant host list | grep -w drained && bug "a host with a domain is drained"
rm -f "$W/image.hang-all"
await 100 eval 'grep -q "\"1\":" "$W"/a/run/libvirt/decant-images/*.json' || bug "its image is never recorded"
fine "it was found"
