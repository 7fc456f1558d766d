#!/bin/bash
# The destination's agent dies just after it has resumed a guest that has all its pages. With that agent down, an operator moves the guest on
# to c with virsh. The first move must not be called lost. control: the agent is back first. by-engine: the engine, with --postcopy never.
CONTROL=; [[ " $* " != *" control "* ]] || CONTROL=1
. "$(dirname "$0")/lib/hosts.sh"
MARK=$BY_LIBVIRT; [[ " $* " != *" by-engine "* ]] || MARK=
host a; TABLE="socket = '$W/relay.sock'" host b; host c; touch "$W/steps"
python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
boot a web "$(disk /srv/vms/web.qcow2)" "$MARK"; v a autostart web >/dev/null
fleet a b c; await 60 listed web || fail "web is not listed"
# The relay only times the kill: at the call that resumes the guest.
printf '%s\n' "306: true" "28: kill -9 ${AGENT[b]}" >"$W/steps"
await 30 decant vm migrate web --to b --postcopy never --no-wait || fail "no move"
await 60 runs b web || fail "it does not run on b"
[ -z "$CONTROL" ] || { start_agent b; await 60 phase completed; }
sleep 3; v b migrate --live --p2p --persistent --undefinesource web qemu+tcp://c/system || fail "virsh migrate"
[ -n "$CONTROL" ] || start_agent b
await 60 eval 'phase failed || phase completed' || fail "the move does not end"
sleep 6; decant migration show web | tee "$W/shown" | head -n 12; decant vm list
echo "a: $(state a web); b: $(state b web); c: $(state c web)"
await 30 advances c web || bug "the guest is lost"
if grep -q 'the VM is dead' "$W/shown"; then bug "the move is lost, 'the VM is dead; destroy it and start it again', while the guest runs on c without a break"; fi
fine "the outcome is true"
