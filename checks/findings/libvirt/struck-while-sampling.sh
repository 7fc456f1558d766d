#!/bin/bash
# struck-while-sampling.sh agent|frozen|libvirtd: the source's agent or libvirtd dies in the pause, while QEMU exports a qcow2 image on NBD
# for its samples. Nothing is committed, so the guest must run on without them, and move once they are back.
export TRUST=1
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
# shellcheck source=checks/findings/libvirt/lib/nbd.sh
. "$LIB/nbd.sh"
TABLE="$UNIQUE"$'\n'"socket = '$W/a.sock'" host a; TABLE=$UNIQUE host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null &
on a qemu-img create -qf qcow2 "$W/q" 16M; truncate -s 64M "$W/q"; exports 10.9.0.1 q
FILL="D 4" MIB=32 boot a web "$(nbd_disk vda q | sed s/raw/qcow2/)"
fleet a b; await 60 listed web || fail "web is not listed"
case $1 in
agent) echo "block-export-add: kill -9 ${AGENT[a]}"; heal=(start_agent a) ;;
frozen) echo "block-export-add: kill -STOP ${AGENT[a]}"; heal=(kill -CONT "${AGENT[a]}") ;;
libvirtd) echo "nbd-server-stop: kill -9 ${LIBVIRTD[a]}; while kill -0 ${LIBVIRTD[a]}; do sleep 0.01; done"; heal=(start_libvirtd a) ;;
*) fail "which?" ;;
esac >"$W/steps"
{ decant vm migrate web --to b --no-wait && await 60 test ! -s "$W/steps"; } || fail "the move did not get that far"
await 60 advances a web || bug "the guest stays paused"
"${heal[@]}"; await 60 phase failed || bug "the move does not end"
migrate web b; await 60 advances b web || bug "it no longer moves"
fine "the guest runs on"
