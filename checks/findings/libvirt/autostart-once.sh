#!/bin/bash
# autostart-once.sh engine|fallback: `virsh autostart --once` has a link of its own, by which a source that loses power would start a
# second copy. It must be gone before the guest can run on b, and be back once the move has failed.
CASE=$1
. "$(dirname "$0")/lib/hosts.sh"
# 306 is Finish.
[ $CASE = engine ] && h=a call=xen-save-devices-state || h=b call=306 more=$BY_LIBVIRT
for it in a b; do TABLE=$([ $it != $h ] || echo "socket = '$W/relay.sock'") host $it; done
LINK=$W/a/etc/libvirt/qemu/autostart/web.xml.once
fault="kill -9 \$(cat $W/b/run/libvirt/qemu/web.pid)"
echo "$call: [ ! -L $LINK ] || touch $W/linked; $fault" >"$W/steps"
python3 "$LIB/relay.py" "$W/relay.sock" "$W/$h/run/libvirt/libvirt-sock" steps "$W/steps" &
boot a web "" "$more"; v a autostart --once web >/dev/null; [ -L "$LINK" ] || fail "no link"
fleet a b; await 60 listed web || fail "web is not listed"
decant vm migrate web --to b --no-wait >/dev/null 2>&1; await 120 test ! -s "$W/steps" || fail "no call of $call"
[ ! -e "$W/linked" ] || bug "a power cut in the handover would start a second copy"
await 120 test -L "$LINK" || bug "the VM stayed, and has lost its autostart"
fine "its link was put aside, and back"
