#!/bin/bash
# stream-stalls.sh SUITE: QEMU's stream stalls, and its guest must run on before the cause has gone.
# The source's agent, which relays the stream, stands still; or the destination's QEMU does, and the move is cancelled.
# Each happens in precopy, and in the pause, in which QEMU answers no command while it waits to write.
export SUITE=$1
[ "$1" != bookworm ] || export MACHINE=pc-q35-7.2
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; FILL=96 boot a web "" "$BY_LIBVIRT"; fleet a b; throttle a 100mbit
sent() { on a cat /sys/class/net/eth0/statistics/tx_bytes; }
is_sending() { [ "$(sent)" -gt $((before + (8 << 20))) ] && [[ $(state a web) = "$guest"* ]]; }
is_over() { [ -z "$(v b list --name)" ] && v a domjobinfo web | grep -q None; }
for guest in running paused; do for victim in agent qemu; do
    await 60 listed web || fail "not listed"
    before=$(sent) downtime=300ms; [ $guest = running ] || downtime=60s
    await 60 decant vm migrate web --to b --max-downtime $downtime --no-wait || fail "no move"
    await 60 is_sending || fail "it sends no $guest guest"
    stopped=${AGENT[a]}; [ $victim = agent ] || stopped=$(qemu_pid b web)
    kill -STOP "$stopped"
    [ $victim = agent ] || decant migration cancel web >/dev/null 2>&1 &
    { await 20 eval 'on a timeout 5 virsh domjobinfo web | grep -q None' && await 20 advances a web; } ||
        bug "the stream of a $guest guest does not end while the $victim stands still: $(state a web)"
    kill -CONT "$stopped" 2>/dev/null
    await 60 is_over || bug "the move does not end"
done; done
throttle a 10gbit; migrate web b; await 30 advances b web || bug "it moves no more"
! grep -q BAD "$W"/?/var/log/libvirt/qemu/web.console || bug "a wrong page"
fine "the guest ran on"
