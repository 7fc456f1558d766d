#!/bin/bash
# fallback-power-cut.sh precopy|finish [copied]: the source of libvirt's own migration loses power, and comes back.
# In precopy the VM dies with it, and must keep its autostart. After the handover it runs on b, and a must forget it.
# With `copied` it has a local disk, whose copying has libvirt write the definition again. a must also set that disk aside.
CASE=$1
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" delay 28 "$W/struck" &
[ "$CASE" = finish ] || FILL=100 slowly='--bandwidth 8mbit'
[ "$2" != copied ] || copied=$(disk /var/lib/libvirt/images/web.qcow2)
boot a web "$copied" "$BY_LIBVIRT"; v a autostart web >/dev/null
fleet a b; await 60 listed web && decant vm migrate web --to b --no-wait $slowly || fail "the order"
if [ "$CASE" = finish ]; then await 120 runs b web; else await 120 phase active; fi || fail "the move did not get there"
power_off a; rm -f "$W/struck"; power_on a; start_agent a
if [ "$CASE" = finish ]; then
    await 120 test ! -e "$W/a/etc/libvirt/qemu/web.xml" && [ -z "$(state a web)" ] || bug "a keeps a definition of the VM that has left"
    await 120 test ! -e "$W/a/var/lib/libvirt/images/web.qcow2" || bug "a has not set the old disk aside"
else
    await 120 test -L "$W/a/etc/libvirt/qemu/autostart/web.xml" || bug "the VM has stayed on a, and has lost its autostart"
fi
fine "a is as it should be"
