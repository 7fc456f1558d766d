#!/bin/bash
# On a fleet with TLS, libvirt's own migration must not put the guest's memory on the wire in the clear. QEMU has no certificates.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
rm -r "$W"/[ab]/etc/pki/qemu
boot a web "" "$BY_LIBVIRT"; fleet a b; await 60 listed web || fail "web is not listed"
decant host drain a --dry-run || bug "the dry run fails a move that works"
# QEMU's stream has the name of each RAM block, and of its machine type.
nsenter -t "${INIT[b]}" -n python3 - "$W" <<'END' &
import socket, sys
wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)); wire.setsockopt(socket.SOL_SOCKET, 33, 256 << 20); wire.bind(("eth0", 3))
open(sys.argv[1] + "/listening", "w")
while (packet := wire.recv(1 << 17)).find(b"the end") < 0:
    if len(packet) > 1000: open(sys.argv[1] + "/heard", "w")
    if b"QEVM\0\0\0\3" in packet: open(sys.argv[1] + "/read", "w")
END
listener=$!; await 60 test -e "$W/listening" || fail "no listener"
timeout 200 decant vm migrate web --to b && runs b web || bug "it has not moved"
while kill -0 $listener 2>/dev/null; do echo "the end" >/dev/udp/10.9.0.3/9; sleep 0.1; done
[ -e "$W/heard" ] || fail "the listener saw nothing"
[ ! -e "$W/read" ] || bug "the migration's stream can be read on the wire"
fine "it has moved, and its stream cannot be read"
