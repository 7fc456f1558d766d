#!/bin/bash
# Under QEMU 11.1, the destination's QEMU dies in the pause of QEMU's stream, which the proxy's caller has ordered. The guest must run on,
# also a second time, when the source's agent is down, and must then move.
# With `virsh`, stock libvirt gets the call. With `paused`, the guest is paused, and must stay so until it is resumed.
export SUITE=trixie-backports
# shellcheck source=/dev/null
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
TABLE=$PROXY host a; TABLE=$PROXY host b
FILL=96 boot a web "$(disk /srv/vms/web.qcow2)" "$BY_LIBVIRT"
socket=/run/proxy.sock; [ "$1" != virsh ] || socket=/run/libvirt/libvirt-sock
[ "$1" = virsh ] || start_proxy
send() { v a -c "qemu+unix:///system?socket=$socket" migrate --live --p2p web qemu+tcp://b/system; }
# QEMU keeps its lock in the pause. The guest's state would not show that of a paused guest.
is_in_pause() { [ -e "$W/b/run/libvirt/qemu/web.pid" ] && ! on a timeout 1 virsh qemu-monitor-command web query-status; }
is_sending() { [ "$(on a cat /sys/class/net/eth0/statistics/tx_bytes)" -gt $((sent + (16 << 20))) ]; }
is_over() { [ -z "$(v b list --name)" ] && ! kill -0 "$caller" 2>/dev/null; }
throttle a 100mbit; v a migrate-setmaxdowntime web 60000
for its_agent in up down; do
    [ "$1" != paused ] || v a suspend web
    ticked=$(ticks a web) sent=$(on a cat /sys/class/net/eth0/statistics/tx_bytes)
    send & caller=$!
    { await 120 is_sending && await 60 is_in_pause; } || fail "no pause"
    [ $its_agent = up ] || end "${AGENT[a]}"
    end "$(qemu_pid b web)"
    [ $its_agent = up ] || start_agent a
    [ "$1" = paused ] || await 20 advances a web || bug "the guest stays frozen: $(v a qemu-monitor-command web query-status)"
    await 60 is_over || bug "the guest stays frozen: $(v a qemu-monitor-command web query-status)"
    if [ "$1" = paused ]; then
        { ! advances a web && [ "$(ticks a web)" = "$ticked" ]; } || bug "the paused guest has run"
        echo "it is $(state a web)"; v a resume web
    fi
    await 20 advances a web || bug "the guest stays frozen: $(v a qemu-monitor-command web query-status)"
    runs a web || bug "libvirt shows it as $(state a web)"
    [ "$1" != virsh ] || break
done
! v a qemu-monitor-command web query-chardev | grep -q decant || bug "a device of decant's is left"
throttle a 10gbit; { send && await 30 advances b web; } || bug "it moves no more"
! grep -q BAD "$W"/?/var/log/libvirt/qemu/web.console || bug "a wrong page"
fine "the guest ran on"
