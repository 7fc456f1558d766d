#!/bin/bash
# A domain's NVDIMM is a file on the shared storage. A move that is cancelled must leave its contents alone. `control`: no move.
# With `proxy`, virsh orders the move through that.
. "$(dirname "$0")/lib/hosts.sh"
gcc -m32 -O1 -ffreestanding -fno-pic -fno-stack-protector -nostdlib -static -Wl,-N,-Ttext=0x100000,--build-id=none -o "$W/shared/guest" "$LIB/counter.c" 2>"$W/gcc.log" || fail gcc
[ "$1" != proxy ] || TABLE=$PROXY; host a; host b; truncate -s 16M "$W/shared/pmem"; chmod 666 "$W/shared/pmem"
FILL=N boot a web "<memory model='nvdimm' access='shared'><source><path>/srv/vms/pmem</path></source><target><size unit='MiB'>16</size><node>0</node></target></memory>" \
    "<maxMemory slots='2' unit='GiB'>4</maxMemory><cpu><numa><cell id='0' cpus='0' memory='128' unit='MiB'/></numa></cpu>"
[ "$(od -An -N4 -tu4 "$W/shared/pmem")" -gt 0 ] || fail "the guest does not write its NVDIMM"
throttle a 100mbit
if [ "$1" = proxy ]; then
    by_proxy web; v a domjobabort web 2>/dev/null
else
    fleet a b; await 60 listed web || fail "not listed"
    [ "$1" = control ] || decant vm migrate web --to b --timeout 5s; decant migration cancel web
fi
sleep 3
runs a web || fail "it did not stay"; bad=$(grep -c BAD "$W/a/var/log/libvirt/qemu/web.console")
[ "$bad" = 0 ] || bug "the guest stayed on a, and has read older contents than it wrote, in $bad passes"
[ "$1" != proxy ] || grep -q "as memory" "$W/outcome" || bug "nothing says why it cannot move"
fine "it kept its data"
