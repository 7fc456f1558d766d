#!/bin/bash
# Debian 12's libvirt and QEMU. `virsh dump --live` on the destination in precopy. The guest must live.
# control: the dump comes after the move. virsh: the move is stock libvirt's. A last argument may be by-stream.
export SUITE=${SUITE:-bookworm} MACHINE=${MACHINE:-pc-q35-7.2}
CONTROL=; [[ " $* " != *" control "* ]] || CONTROL=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; FILL=64 boot a web "$(disk /srv/vms/web.qcow2)"
if [ "$1" = virsh ]; then
    throttle a 20mbit; v a migrate --live --p2p --unsafe --persistent --undefinesource web qemu+tcp://b/system >"$W/outcome" 2>&1 & move=$!
    await 60 eval 'v a domjobinfo web | grep -q "Memory processed"' || fail "no precopy"
else
    fleet a b; await 60 listed web || fail "web is not listed"; throttle a 20mbit
    decant vm migrate web --to b >"$W/outcome" 2>&1 & move=$!
    await 60 phase active || fail "no precopy"
fi
dump() { v b dump --live web /var/lib/libvirt/web.core; echo "virsh dump: exit $?"; }
sleep 1; [ -n "$CONTROL" ] || dump &
sleep 1; throttle a 10gbit; wait $move; echo "the move: exit $?: $(tail -n 2 "$W/outcome")"; wait
[ -z "$CONTROL" ] || dump
sleep 3; grep -h Assertion "$W"/?/var/log/libvirt/qemu/web.log
# This libvirt leaves a guest paused after some live dumps.
v b resume web >/dev/null 2>&1
await 8 eval 'advances b web || advances a web' || bug "the VM is lost: a: $(state a web); b: $(state b web)"
fine "the guest runs"
