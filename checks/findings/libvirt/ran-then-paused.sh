#!/bin/bash
# ran-then-paused.sh [plug|migrate] [by-engine] [control]: b's agent dies just after Finish. An operator resumes the guest there, and it
# writes to its disk. When the agent is back the guest is paused: suspended after a disk was attached (plug, the default), or in a `virsh migrate`
# to c with no --live. The source's copy must never run again. control: it is running when the agent is back.
# DIR=/var/lib/libvirt/images gives it a local disk. diskless: as plug, with a guest that uses no disk.
# shellcheck disable=SC1091,SC2154,SC2016,SC2153
CONTROL=; [[ " $* " != *" control "* ]] || CONTROL=1
. "$(dirname "$0")/lib/hosts.sh"
MARK=$BY_LIBVIRT; [[ " $* " != *" by-engine "* ]] || MARK=
host a; TABLE="socket = '$W/relay.sock'" host b; [ "$1" != migrate ] || host c; touch "$W/steps"
python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
DISK=$(disk "${DIR:-/srv/vms}/web.qcow2"); DISK=${DISK/<\/disk>/"<address type='pci' bus='0' slot='16'/></disk>"}
[ "$1" != diskless ] || DISK=
FILL="${DISK:+D }16" boot a web "$DISK<controller type='scsi' model='virtio-scsi'><address type='pci' bus='0' slot='17'/></controller>" "$MARK"
fleet a b; await 60 listed web || fail "web is not listed"
# The relay only times the kill: at the agent's first question about the state after Finish.
printf '%s\n' "306: true" "212: kill -9 ${AGENT[b]}" >"$W/steps"
await 30 decant vm migrate web --to b --postcopy never --no-wait || fail "no move"
await 60 test ! -s "$W/steps" || fail "no Finish"
last() { sed -n 's/^tick //p' "$W/$1/var/log/libvirt/qemu/web.console" | tail -n 1; }
sleep 1; left_at=$(last a)
v b resume web || fail "resume"; sleep 3; await 20 advances b web || fail "it does not run on b"
case $1 in
migrate) [ -n "$CONTROL" ] || { throttle b 4mbit; v b migrate --p2p web qemu+tcp://c/system & } ;;
*) disk /srv/vms/more.qcow2 >/dev/null; v b attach-disk web /srv/vms/more.qcow2 sda --targetbus scsi --subdriver qcow2 --cache none || fail attach-disk
    [ -n "$CONTROL" ] || v b suspend web ;;
esac
[ -n "$CONTROL" ] || await 20 eval 'state b web | grep -q ^paused' || fail "it is not paused"
echo "it left a at tick $left_at, and has run on b up to tick $(last b); b: $(state b web)"
start_agent b; await 60 eval 'phase failed || phase completed' || echo "the move has not ended"
await 8 runs a web; sleep 3
decant migration show web | head -n 4
echo "a: $(state a web); b: $(state b web); b's local files: $(ls "$W/b/var/lib/libvirt/images")"; grep -m 2 DISK "$W/a/var/log/libvirt/qemu/web.console"
! runs a web || bug "decant killed the guest, which had run and written on b up to tick $(last b), and resumed the old copy on a from tick $left_at"
fine "no earlier copy ran"
