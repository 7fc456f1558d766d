#!/bin/bash
# export-beside-a-job.sh move|sweep|ahead: QEMU 10.0 can hang for good if a disk with an I/O thread loses an export while a block job runs.
#   move   the seeding's server must stop while the mirror is held.
#   sweep  a server that a dead agent has left must stay until a tenant's block job has ended, and then go.
#   ahead  such a disk is not copied ahead, since a tenant's job may start at any moment.
export DECANT_LOG=info,decant_libvirt=trace
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b
head -c 8M /dev/urandom >"$W/a$IMAGES/web"
boot a web "$(drive 0 raw "$IMAGES/web" "cache='none' iothread='1'")" "<iothreads>1</iothreads>"
has_export() { qmp a web '{"execute":"query-block-exports"}' | grep -q decant; }
if [ "$1" = sweep ]; then
    own=/var/lib/libvirt/qemu/domain-1-web node=$(qmp a web '{"execute":"query-block"}' | grep -o 'libvirt-1-[a-z]*' | head -n 1)
    echo "$node" >"$W/a$own/decant-seeding"
    qmp a web '{"execute":"nbd-server-start","arguments":{"addr":{"type":"unix","data":{"path":"'$own'/decant-seed"}}}}' >/dev/null
    qmp a web '{"execute":"block-export-add","arguments":{"type":"nbd","id":"decant-seed-disk-0","node-name":"'"$node"'"}}' >/dev/null
    has_export || fail "no export"
    v a blockcopy web vda "$IMAGES/web.copy" --transient-job --wait >/dev/null || fail "no block job"
fi
fleet a b; await 60 listed web || fail "web is not listed"
case $1 in
sweep)
    has_export || bug "the export was removed beside the tenant's job"
    v a blockjob web vda --abort || fail "the job goes on"
    await 60 eval '! has_export' || bug "the export outlasts the job" ;;
ahead)
    await 60 decant host drain a --dry-run || fail "web has no destination"
    prepare a; grep -q 'vda has an I/O thread' "$W/prepared" || bug "it is copied ahead" ;;
*)
    ask a web l "g 2" || fail "the guest"
    migrate web b
    order=$(grep -Eo 'job-pause|nbd-server-stop|job-resume' "$W/a-agent.log" | uniq | xargs)
    [ "$order" = "job-pause nbd-server-stop job-resume" ] || bug "QEMU was asked for: $order"
    [[ $(ask b web "g 0" c) = "wrong 0 failed 0 "* ]] || bug "the guest has wrong sectors" ;;
esac
fine "no export goes beside a job"
