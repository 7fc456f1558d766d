#!/bin/bash
# `virsh save` on the destination in precopy, as a script does that saves each domain of `virsh list`. It must fail, or harm nothing.
# control: it comes after the move. virsh: the move is stock libvirt's. A last argument may be by-stream.
CONTROL=; [[ " $* " != *" control "* ]] || CONTROL=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; FILL=64 boot a web "$(disk /srv/vms/web.qcow2)"; v a autostart web >/dev/null
if [ "$1" = virsh ]; then
    throttle a 20mbit; v a migrate --live --p2p --persistent --undefinesource web qemu+tcp://b/system >"$W/outcome" 2>&1 & move=$!
    await 60 eval 'v a domjobinfo web | grep -q "Memory processed"' || fail "no precopy"
else
    v a checkpoint-create-as web monday >/dev/null || fail "checkpoint"
    fleet a b; await 60 listed web || fail "web is not listed"; throttle a 20mbit
    decant vm migrate web --to b >"$W/outcome" 2>&1 & move=$!
    await 60 phase active || fail "no precopy"
fi
save() { v b save web /var/lib/libvirt/web.sav; echo "virsh save: exit $?"; }
sleep 1; [ -n "$CONTROL" ] || save &
sleep 1; throttle a 10gbit; wait $move; echo "the move: exit $?: $(tail -n 2 "$W/outcome")"; wait
[ -z "$CONTROL" ] || save
sleep 3; v b restore /var/lib/libvirt/web.sav; sleep 2
for h in a b; do echo "$h: $(state $h web); $(v $h dominfo web 2>&1 | grep 'Autostart:' | xargs); checkpoints: $(v $h checkpoint-list web --name 2>/dev/null | xargs)"; done
v b resume web >/dev/null 2>&1
if grep -q 'the VM is dead' "$W/outcome" && advances b web; then bug "the move says that the VM is dead, and leaves it with two definitions and no autostart; it was saved whole, and runs on"; fi
! grep -q 'shut off' "$W/outcome" || bug "a guest that was saved is said to be shut off"
await 30 eval 'advances b web || advances a web' || bug "the guest is lost"
fine "the answer is true"
