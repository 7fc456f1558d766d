#!/bin/bash
# replaced-local-disk.sh [qcow2|raw] [control]: before the move, the file of a disk that the fallback copies is replaced. QEMU still has the old one.
# The move must either copy that, or be refused by its dry run too.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; file=/var/lib/libvirt/images/local; format=${1:-raw}
on a qemu-img create -q -f $format $file 16M; on a qemu-io -f $format -c 'write -P 0x31 0 1M' $file >/dev/null
boot a web "<disk type='file'><driver type='$format' cache='none'/><source file='$file'/><target dev='vda' bus='virtio'/></disk>"
fleet a b; await 60 listed web && await 60 compgen -G "$W/a/run/libvirt/decant-images/*.json" || fail "a has no record of its images"
[ "$2" = control ] || { on a qemu-img create -q -f $format $file.new 16M; on a mv $file.new $file; }
throttle a 50mbit; sleep 3; decant vm migrate web --to b --dry-run || fine "the dry run refuses it"
migrate web b; runs b web || bug "the dry run promised a move that is aborted"
on b qemu-io -r -U -f $format -c 'read -P 0x31 0 1M' $file | grep failed && bug "its disk has not arrived"
fine "it has moved with its own disk"
