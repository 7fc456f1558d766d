#!/bin/bash
# A transient domain with a local disk is handed over, and its source loses power. Its destination's QEMU dies before the guest has run.
# The disk that the source sets aside is then the newest, and must get its name back.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b; file=/var/lib/libvirt/images/web.qcow2
# 306 is Finish.
echo "306: touch $W/struck; while [ -e $W/struck ]; do sleep 0.05; done" >"$W/steps"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" &
boot a web "$(disk $file)"; v a undefine web >/dev/null || fail undefine
fleet a b; await 60 listed web || fail "web is not listed"
{ decant vm migrate web --to b --no-wait && await 120 test -e "$W/struck"; } || fail "no commit"
power_off a; end "$(qemu_pid b web)"; rm "$W/struck"
kill -STOP "$CONTROLLER"; power_on a; start_agent a
await 60 test ! -e "$W/a$file" || fail "the disk is not set aside"
kill -CONT "$CONTROLLER"
await 60 test -e "$W/a$file" || bug "the disk stays set aside: $(decant migration show web)"
fine "the disk has its name back"
