#!/bin/bash
# fallback-in-the-clear.sh [no-certificates|no-server-key|no-client-key|allowed|relayed]: on a fleet with TLS, libvirt's own migration must not put the guest's memory
# on the wire in the clear, unless `fallback_plaintext` says so. Without certificates for QEMU, a dry run must say that.
# Only with `relayed` does the stream go through the agents, and it then needs no such certificates.
[ "$1" = relayed ] || COMMON='fallback_migrate_uri = "tcp://{address}"'
[ "$1" != allowed ] || TABLE='fallback_plaintext = true'
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
case $1 in
no-server-key) rm "$W/b/etc/pki/qemu/server-key.pem" || fail rm ;;
no-client-key) rm "$W/a/etc/pki/qemu/client-key.pem" || fail rm ;;
?*) rm -r "$W"/[ab]/etc/pki/qemu ;;
esac
boot a web "" "$BY_LIBVIRT"; fleet a b; await 60 listed web || fail "web is not listed"
if [[ $1 = no-* ]]; then
    decant doctor >/dev/null && bug "the doctor passes"
    decant host drain a --dry-run 2>&1 | grep -q fallback_plaintext || bug "the dry run does not ask for certificates"
    decant vm migrate web --to b && bug "it has moved with no certificates"
    fine "it is refused, with the reason"
fi
decant host drain a --dry-run || bug "the dry run fails a move that works"
# QEMU's stream has the name of each RAM block, and of its machine type.
nsenter -t "${INIT[b]}" -n python3 - "$W" <<'END' &
import socket, sys
wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)); wire.setsockopt(socket.SOL_SOCKET, 33, 256 << 20); wire.bind(("eth0", 3))
open(sys.argv[1] + "/listening", "w")
while (packet := wire.recv(1 << 17)).find(b"the end") < 0:
    if b"QEVM\0\0\0\3" in packet: open(sys.argv[1] + "/read", "w")
END
listener=$!; await 60 test -e "$W/listening" || fail "no listener"
timeout 200 decant vm migrate web --to b && runs b web || bug "it has not moved"
while kill -0 $listener 2>/dev/null; do echo "the end" >/dev/udp/10.9.0.3/9; sleep 0.1; done
[ "$1" != allowed ] || { [ -e "$W/read" ] && fine "it has moved in the clear, as it was allowed to" || fail "the listener saw nothing"; }
[ ! -e "$W/read" ] || bug "the migration's stream can be read on the wire"
fine "it has moved, and its stream cannot be read"
