#!/bin/bash
# shared-tpm.sh CASE: libvirt's own migration of a transient domain whose TPM has its state on the shared storage. The copy that loses must not delete that.
#   source       a's libvirtd dies once the guest runs on b, and then refuses to end its copy as a migration
#   source killed  as that, but a refused resume has loaded a bitmap on storage that shares no locks, so a's agent kills the copy
#   destination  b's libvirtd dies in precopy
#   proxy        the same, where b has a proxy and virsh orders the move
#   unseen       as destination, but b's agent is down from before Prepare. Neither a doctor nor a start may take its placeholder
#   proxy unseen both at once
#   proxy late   no fault, but b's agent is slow, and Finish defines the domain first. That definition must stay
#   no-fault     the domain must arrive as it was: transient, and with its own XML
FALLBACK_URI='qemu+tcp://{host}:16510/system'
. "$(dirname "$0")/lib/hosts.sh"
# The overlays of `killed` share their upper layer, which decant cannot see.
COMMON="vouched_directories = ['/srv/vms/unlocked']"
[[ $1 != unseen && $1 != no-fault ]] || TABLE="socket = '$W/a.sock'"
host a; TABLE=; [[ $1 = source || $1 = no-fault ]] || TABLE="socket = '$W/b.sock'"
[ "$1" != proxy ] || TABLE+=$'\n'"proxy_socket = '/run/proxy.sock'"
host b
declare -A socket=([a]=$W/a/run/libvirt/libvirt-sock [b]=$W/b/run/libvirt/libvirt-sock)
if [ "$2" = late ]; then # 151 asks whether a domain is persistent.
    python3 "$LIB/relay.py" "$W/slow.sock" "${socket[b]}" delay 151 "$W/asked" & socket[b]=$W/slow.sock
fi
for h in a b; do python3 "$LIB/relay.py" "$W/$h.sock" "${socket[$h]}" append "<devices>$TPM</devices>" & done
relay() {
    nsenter -t "${INIT[b]}" -n python3 "$LIB/relay.py" 10.9.0.3:16510 127.0.0.1:16509 "$@" &
    await 60 bash -c ': </dev/tcp/10.9.0.3/16510' || fail "no relay"
}
if [ "$2" = killed ]; then
    mkdir "$W/server" "$W/shared/unlocked" "$W"/work-{a,b}; image=$W/server/disk
    on a qemu-img create -q -f qcow2 "$image" 16M; on a qemu-img bitmap --add "$image" one; truncate -s 32M "$image"; chown 64055:64055 "$image"
    for h in a b; do on $h mount -nt overlay -o "index=off,lowerdir=$W/shared/unlocked,upperdir=$W/server,workdir=$W/work-$h" server /srv/vms/unlocked || fail mount; done
    disk="<disk type='file'><source file='/srv/vms/unlocked/disk'/><driver type='qcow2' cache='none'/><target dev='vda' bus='virtio'/></disk>"
fi
FILL=100 boot a web "$disk" "<iothreads>1</iothreads>$BY_LIBVIRT"; v a undefine web >/dev/null || fail undefine
fleet a b; await 60 listed web || fail "web is not listed"
if [ "$1" = no-fault ]; then
    relay pass; migrate web b; await 60 listed web 'b .*running' || fail "it has not moved"
    [ -d "$W/b/var/lib/libvirt/decant/ending" ] || fail "b has expected no TPM"
    await 60 eval 'v b dominfo web | grep -q "Persistent: *no"' && v b dumpxml --inactive web | grep -q '<iothreads>' || bug "it has kept its placeholder"
    fine "it has arrived as it was"
elif [ "$2" = late ]; then
    v a migrate web --live --p2p --persistent --bandwidth 1 qemu+tcp://b/system tcp://b & caller=$!
    await 50 test -e "$W/asked" && v a migrate-setspeed web 1000 && wait $caller || fail "the move"
    await 60 eval 'rm -f "$W/asked"; listed web "b .*running" && [ -z "$(ls "$W/b/var/lib/libvirt/decant/ending")" ]' || bug "b never clears up"
    grep -q '<iothreads>' "$W/b/etc/libvirt/qemu/web.xml" || bug "the domain has lost its definition"
    fine "it has kept its definition"
elif [ "$2" = killed ]; then
    relay late 306 "$W/struck"; loser=a winner=b
    decant vm migrate web --to b --no-wait --bandwidth 8mbit && await 120 sh -c "decant --json migration list | grep -Eq '\"sent_bytes\": *[1-9]'" || fail "no precopy"
    kill -STOP $CONTROLLER "${AGENT[a]}"; v a migrate-setspeed web 10000
    has_bitmap() { v a qemu-monitor-command web '{"execute":"query-named-block-nodes"}' | grep -q '"name":"one"'; }
    await 120 test -e "$W/struck" && await 60 has_bitmap || fail "a has not loaded the bitmap"
    rm "$W/struck"; await 60 runs b web || fail "it does not run on b"
elif [ "$1" = source ]; then
    relay hold 306 "$W/struck"; loser=a winner=b
    decant vm migrate web --to b --no-wait && await 120 runs b web || fail "it does not run on b"
else
    touch "$W/ready"; loser=b winner=a
    on_b="nsenter -t ${INIT[b]} -m -n -u"
    meddle="$on_b decant doctor --agent-config $W/b/agent.toml >$W/doctor.log; $on_b virsh start web && touch $W/started"
    if [[ $* = *unseen ]]; then relay run 303 "$W/ready" "kill -9 ${AGENT[b]}; $meddle"; else relay pass; fi
    if [ "$1" = proxy ]; then
        v a migrate web --live --p2p --bandwidth 1 qemu+tcp://b:16510/system tcp://b 2>/dev/null &
    else
        decant vm migrate web --to b --no-wait --bandwidth 8mbit || fail "the order"
    fi
    await 120 eval '[ -e "$W/started" ] || [ "$(state b web)" = "paused (migrating)" ]' || fail "no precopy"
    [ ! -e "$W/started" ] || bug "the placeholder has been started"
    [[ $* != *unseen ]] || grep -q 'it runs 0 domains' "$W/doctor.log" || fail "the doctor has not looked"
    [[ $* = *unseen ]] || await 30 test -e "$W/b/etc/libvirt/qemu/web.xml"
fi
end "${LIBVIRTD[$loser]}"; add_tpm $loser web; start_libvirtd $loser
[[ $* != *unseen ]] || start_agent b
[ "$2" != killed ] || kill -CONT $CONTROLLER "${AGENT[a]}"
await 90 eval 'names=$(v $loser list --all --name) && [ -z "$names" ]' || bug "$loser keeps the domain: $(state $loser web)"
await 60 test ! -e "$W/$loser/etc/libvirt/qemu/web.xml" || bug "$loser keeps its placeholder"
await 60 runs $winner web || bug "the guest does not run"
[ "$2" != killed ] || grep -q 'reason=crashed' "$W/a/var/log/libvirt/qemu/web.log" || fail "it was not killed: $(tail -n 3 "$W/a/var/log/libvirt/qemu/web.log")"
[ -e "$W/shared/tpm/state" ] || bug "the state of the guest's TPM is deleted"
fine "its TPM has its state"
