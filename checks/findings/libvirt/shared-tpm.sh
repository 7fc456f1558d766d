#!/bin/bash
# shared-tpm.sh CASE: libvirt's own migration of a transient domain whose TPM has its state on the shared storage. The copy that loses must not delete that.
#   source       a's libvirtd dies once the guest runs on b, and then refuses to end its copy as a migration
#   destination  b's libvirtd dies in precopy
#   proxy        the same, where b has a proxy and virsh orders the move
#   unseen       as destination, but b's agent is down from before Prepare
#   proxy unseen both at once
#   no-fault     the domain must arrive as it was: transient, and with its own XML
FALLBACK_URI='qemu+tcp://{host}:16510/system'
. "$(dirname "$0")/lib/hosts.sh"
[[ $1 != unseen && $1 != no-fault ]] || TABLE="socket = '$W/a.sock'"
host a; TABLE=; [[ $1 = source || $1 = no-fault ]] || TABLE="socket = '$W/b.sock'"
[ "$1" != proxy ] || TABLE+=$'\n'"proxy_socket = '/run/proxy.sock'"
host b
for h in a b; do python3 "$LIB/relay.py" "$W/$h.sock" "$W/$h/run/libvirt/libvirt-sock" append "<devices>$TPM</devices>" & done
relay() {
    nsenter -t "${INIT[b]}" -n python3 "$LIB/relay.py" 10.9.0.3:16510 127.0.0.1:16509 "$@" &
    await 60 bash -c ': </dev/tcp/10.9.0.3/16510' || fail "no relay"
}
FILL=100 boot a web "" "<iothreads>1</iothreads>"; v a undefine web >/dev/null || fail undefine
fleet a b; await 60 listed web || fail "web is not listed"
if [ "$1" = no-fault ]; then
    relay pass; migrate web b; await 60 listed web 'b .*running' || fail "it has not moved"
    [ -d "$W/b/var/lib/libvirt/decant/ending" ] || fail "b has expected no TPM"
    await 60 eval 'v b dominfo web | grep -q "Persistent: *no"' && v b dumpxml --inactive web | grep -q '<iothreads>' || bug "it has kept its placeholder"
    fine "it has arrived as it was"
elif [ "$1" = source ]; then
    relay hold 306 "$W/struck"; loser=a winner=b
    decant vm migrate web --to b --no-wait && await 120 runs b web || fail "it does not run on b"
else
    touch "$W/ready"; loser=b winner=a
    if [[ $* = *unseen ]]; then relay run 303 "$W/ready" "kill -9 ${AGENT[b]}"; else relay pass; fi
    if [ "$1" = proxy ]; then
        v a migrate web --live --p2p --bandwidth 1 qemu+tcp://b:16510/system tcp://b 2>/dev/null &
    else
        decant vm migrate web --to b --no-wait --bandwidth 8mbit || fail "the order"
    fi
    await 120 eval '[ "$(state b web)" = "paused (migrating)" ]' || fail "no precopy"
    [[ $* = *unseen ]] || await 30 test -e "$W/b/etc/libvirt/qemu/web.xml"
fi
end "${LIBVIRTD[$loser]}"; add_tpm $loser web; start_libvirtd $loser
[[ $* != *unseen ]] || start_agent b
await 90 eval 'names=$(v $loser list --all --name) && [ -z "$names" ]' || bug "$loser keeps the domain: $(state $loser web)"
await 60 runs $winner web || bug "the guest does not run"
[ -e "$W/shared/tpm/state" ] || bug "the state of the guest's TPM is deleted"
fine "its TPM has its state"
