#!/bin/bash
# shared-tpm.sh CASE: libvirt's own migration of a transient domain whose TPM has its state on the shared storage. The copy that loses must not delete that.
#   source       a's libvirtd dies once the guest runs on b, so a's agent has no job in which to end its copy as a migration
#   source killed  as that, but a refused resume has loaded a bitmap on storage that shares no locks
#   proxy        b's libvirtd dies in precopy, where b has a proxy and virsh orders the move
#   proxy late   no fault, but b's agent is slow, and Finish defines the domain first. That definition must stay
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
# The overlays of `killed` share their upper layer, which decant cannot see.
COMMON="vouched_directories = ['/srv/vms/unlocked']"
host a; TABLE="socket = '$W/b.sock'"
[ "$1" != proxy ] || TABLE+=$'\n'"proxy_socket = '/run/proxy.sock'"
host b
socket=$W/b/run/libvirt/libvirt-sock
if [ "$2" = late ]; then # 151 asks whether a domain is persistent.
    python3 "$LIB/relay.py" "$W/slow.sock" "$socket" delay 151 "$W/asked" & socket=$W/slow.sock
fi
# 306 is Finish, which comes after the commit.
echo "306: touch $W/struck; while [ -e $W/struck ]; do sleep 0.05; done" >"$W/steps"
[ "$1" = source ] && mode=(steps "$W/steps") || mode=(append "<devices>$TPM</devices>")
python3 "$LIB/relay.py" "$W/b.sock" "$socket" "${mode[@]}" &
if [ "$2" = killed ]; then
    mkdir "$W/server" "$W/shared/unlocked" "$W"/work-{a,b}; image=$W/server/disk
    on a qemu-img create -q -f qcow2 "$image" 16M; truncate -s 32M "$image"; chown 64055:64055 "$image"
    for h in a b; do on $h mount -nt overlay -o "index=off,lowerdir=$W/shared/unlocked,upperdir=$W/server,workdir=$W/work-$h" server /srv/vms/unlocked || fail mount; done
    on a qemu-img bitmap --add "$image" one; truncate -s 32M "$image"
    disk="<disk type='file'><source file='/srv/vms/unlocked/disk'/><driver type='qcow2' cache='none'/><target dev='vda' bus='virtio'/></disk>"
fi
FILL=100 boot a web "$disk" "<iothreads>1</iothreads>$BY_LIBVIRT"; v a undefine web >/dev/null || fail undefine
fleet a b; await 60 listed web || fail "web is not listed"
if [ "$2" = late ]; then
    v a migrate web --live --p2p --persistent --bandwidth 1 qemu+tcp://b/system tcp://b & caller=$!
    await 50 test -e "$W/asked" && v a migrate-setspeed web 1000 && wait $caller || fail "the move"
    await 60 eval 'rm -f "$W/asked"; listed web "b .*running" && ! in_ledger b disk_owners' || bug "b never clears up"
    grep -q '<iothreads>' "$W/b/etc/libvirt/qemu/web.xml" || bug "the domain has lost its definition"
    fine "it has kept its definition"
elif [ "$1" = source ]; then
    loser=a winner=b
    decant vm migrate web --to b --no-wait && await 120 test -e "$W/struck" || fail "no commit"
else
    loser=b winner=a
    v a migrate web --live --p2p --bandwidth 1 qemu+tcp://b/system tcp://b 2>/dev/null &
    await 120 eval '[ "$(state b web)" = "paused (migrating)" ]' || fail "no precopy"
    await 30 test -e "$W/b/etc/libvirt/qemu/web.xml"
fi
# An agent that runs would open a job again, and no resume would reach QEMU.
[ "$2" != killed ] || kill -STOP "${AGENT[a]}"
end "${LIBVIRTD[$loser]}"; add_tpm $loser web; start_libvirtd $loser
if [ "$2" = killed ]; then
    # b would give back a guest whose source had loaded the bitmap first.
    rm "$W/struck"; await 120 runs b web || fail "it does not run on b"
    v a resume web
    v a qemu-monitor-command web '{"execute":"query-named-block-nodes"}' | grep -q '"name":"one"' || fail "a has not loaded the bitmap"
    kill -CONT "${AGENT[a]}"
fi
rm -f "$W/struck"
await 90 eval 'names=$(v $loser list --all --name) && [ -z "$names" ]' || bug "$loser keeps the domain: $(state $loser web)"
await 60 test ! -e "$W/$loser/etc/libvirt/qemu/web.xml" || bug "$loser keeps its placeholder"
await 60 runs $winner web || bug "the guest does not run"
[ "$2" != killed ] || grep -q 'reason=crashed' "$W/a/var/log/libvirt/qemu/web.log" || fail "it was not killed: $(tail -n 3 "$W/a/var/log/libvirt/qemu/web.log")"
[ "$2" != killed ] || [[ $(on a qemu-img info -U "$image") = *in-use* ]] || bug "the old copy has stored its bitmap"
[ -e "$W/shared/tpm/state" ] || bug "the state of the guest's TPM is deleted"
fine "its TPM has its state"
