#!/bin/bash
# barred-copy-saved.sh managedsave|migrate: the source's agent dies just before it would end the old copy. That copy is then saved and
# started, as libvirt-guests does around a reboot, or sent to a third host. It has no disk to lock.
CASE=$1
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = \"$W/relay.sock\"" host a; host b; [ $CASE = managedsave ] || host c
touch "$W/steps"; python3 "$LIB/relay.py" "$W/relay.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
boot a web; fleet a b; await 60 listed web || fail "web is not listed"
echo "307: kill -9 ${AGENT[a]} ${LIBVIRTD[a]}" >"$W/steps"
decant vm migrate web --to b --no-wait >/dev/null 2>&1
await 120 test ! -s "$W/steps" && await 60 runs b web || fail "it did not move"
end "${AGENT[a]}" 2>/dev/null; end "${LIBVIRTD[a]}" 2>/dev/null; start_libvirtd a
await 60 v a qemu-monitor-command web query-status || fail "a has no old copy"
case $CASE in
managedsave) at=a; v a managedsave web && v a start web ;;
migrate) at=c; v a migrate --live --p2p web qemu+tcp://c/system ;;
esac
v $at resume web; ! runs $at web || bug "the old copy runs on $at, and the VM on b"
fine "the old copy cannot run"
