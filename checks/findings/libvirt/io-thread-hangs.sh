#!/bin/bash
# io-thread-hangs.sh [kvm|proxy]: a pause can lose the interrupt of a disk that has an I/O thread. The disk must work after a move that fails, and after
# one that completes. A library widens QEMU's race, and `virsh suspend` provokes it, so that each move surely has an interrupt to repeat.
# With `proxy`, the hosts are the proxy's, and libvirt moves the domain with no agent's order.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
gcc -shared -fPIC -o "$W/shared/slow.so" -x c - <<'END' || fail gcc
#define _GNU_SOURCE
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int file, const void *bytes, size_t count) {
    long written = syscall(SYS_write, file, bytes, count);
    char thread[16];
    if (written == 8 && !prctl(PR_GET_NAME, thread) && !strcmp(thread, "IO iothread1")) usleep(5000);
    return written;
}
/* And a resumed guest's new eventfds come well after libvirt's event. */
int eventfd(unsigned count, int flags) { return usleep(50000), syscall(SYS_eventfd2, count, flags); }
END
[ "$1" != proxy ] || TABLE="proxy_socket = '/run/decant-proxy.sock'"; host a; host b
on a qemu-img create -q -f raw /srv/vms/web.raw 16M
# What it fills takes a minute at libvirt's least rate, so the move that is to be cancelled lasts until then.
FILL='0 I64' MACHINE=pc-i440fx-10.0 xml web "<disk type='file'><driver type='raw' cache='none' iothread='1'/><source file='/srv/vms/web.raw'/>
    <target dev='vda' bus='virtio'/><address type='pci' slot='16'/></disk>" "<iothreads>1</iothreads>$BY_LIBVIRT
    <commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'><env name='LD_PRELOAD' value='/srv/vms/slow.so'/></commandline>" |
    sed "s/<domain type='qemu'/<domain type='$([ "$1" = kvm ] && echo kvm || echo qemu)'/" >"$W/web.xml"
v a define "$W/web.xml" >/dev/null && v a start web >/dev/null && await 120 advances a web || fail "the guest does not read its disk"
hangs() { v a suspend web && v a resume web && sleep 0.2 && ! advances a web && ! advances a web; }
hang() { await 100 hangs || fail "QEMU loses no interrupt"; }
if [ "$1" = proxy ]; then
    hang; fleet b; v a migrate --live --p2p web qemu+tcp://b/system || fail "the move"
    await 30 advances b web || bug "its disk hangs after the move"
    fine "its disk works"
fi
fleet a b; await 60 listed web || fail "web is not listed"

hang; await 60 listed web
decant vm migrate web --to b --bandwidth 1mbit --no-wait || bug "it cannot be moved"
await 60 eval 'v a domjobinfo web | grep -q "^Memory processed"' && await 20 decant migration cancel web || fail cancel
await 30 advances a web || bug "its disk hangs after a move that failed"
await 60 listed web 'a *running'; hang; migrate web b; runs b web || fail "the move"
await 30 advances b web || bug "its disk hangs after the move"
fine "its disk works"
