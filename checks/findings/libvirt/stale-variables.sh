#!/bin/bash
# A guest with UEFI variables of each host's own is lost in postcopy. It must start on its destination, and not with the source's old ones.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; truncate -s 256K "$W/shared/vars.fd"
OS="<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/srv/vms/vars.fd'/>"
MIB=320 FILL=300 boot a web; fleet a b; throttle a 40mbit
await 60 listed web; decant vm migrate web --to b --no-wait || fail "no move"
to_postcopy web; kill -9 "$(qemu_pid b web)" || fail "kill"
await 60 phase failed || fail "the move does not fail"
await 30 eval "! v a dominfo web" || bug "the source can start it: $(state a web)"
grep -q vars.fd "$W"/a/var/lib/libvirt/decant/files/web.xml.decant-old-* || bug "its definition is not kept"
await 30 v b start web || bug "the destination cannot start it"
fine "only the destination can start it"
