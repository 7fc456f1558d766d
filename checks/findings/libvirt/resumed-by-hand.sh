#!/bin/bash
# The destination's agent dies just after Finish, so the guest is paused on both hosts. An operator says `virsh resume` on the destination.
# The guest runs and writes there. Before the agent is back, it is moved on to c with virsh (the default), or with `local` it has a local disk and is powered off.
# The source's copy must never run again. control: nobody resumes it. A last argument by-engine uses the engine, with --postcopy never.
CONTROL=; [[ " $* " != *" control "* ]] || CONTROL=1
. "$(dirname "$0")/lib/hosts.sh"
MARK=$BY_LIBVIRT DIR=/srv/vms
[[ " $* " != *" by-engine "* ]] || MARK=
[ "$1" != local ] || DIR=/var/lib/libvirt/images
host a; TABLE="socket = '$W/relay.sock'" host b; host c; touch "$W/steps"
python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
DISK=$(disk $DIR/web.qcow2); DISK=${DISK/<\/disk>/"<address type='pci' bus='0' slot='16'/></disk>"}
case $1 in local | shared) ;; *) DISK= ;; esac
FILL="${DISK:+D }16" boot a web "$DISK" "$MARK"
fleet a b c; await 60 listed web || fail "web is not listed"
# The relay only times the kill: at the agent's first question about the state after Finish.
printf '%s\n' "306: true" "212: kill -9 ${AGENT[b]}" >"$W/steps"
await 30 decant vm migrate web --to b --postcopy never --no-wait || fail "no move"
await 60 test ! -s "$W/steps" || fail "no Finish"
sleep 2; echo "b's agent is dead. a: $(state a web); b: $(state b web)"
last() { sed -n 's/^tick //p' "$W/$1/var/log/libvirt/qemu/web.console" | tail -n 1; }
left_at=$(last a)
if [ -z "$CONTROL" ]; then
    v b resume web || fail "resume"; sleep 4
    advances b web || fail "it does not run on b"
    if [ -n "$DISK" ]; then v b destroy web --graceful; else v b migrate --live --p2p web qemu+tcp://c/system; fi || fail "virsh"
    echo "it left a at tick $left_at, and has run on b up to tick $(last b). b's files: $(ls "$W/b/var/lib/libvirt/images")"
fi
start_agent b; await 60 eval 'phase failed || phase completed' || fail "the move does not end"
await 10 runs a web && sleep 12
decant migration show web | head -n 1; decant vm list
echo "a: $(state a web); b: $(state b web); c: $(state c web). b's files: $(ls "$W/b/var/lib/libvirt/images")"
if [ -z "$CONTROL" ] && advances a web; then
    ! advances c web || bug "two copies run: decant resumed the old one on a, and the guest runs on c"
    bug "decant resumed the old copy on a from tick $left_at, though the guest had run and written on b up to tick $(last b)"
fi
fine "no earlier copy ran"
