#!/bin/bash
# remnant-takes-booked-room.sh [control]: two domains of 1 GiB have their RAM in files. Host b's tmpfs for those has 1,100 MiB. The move of one
# fails before its pause, and the other then moves there and uses its RAM. It must live. In the control the first is never moved.
# shellcheck disable=SC2016 # `await` evaluates its command anew each time.
# shellcheck source=lib/own-init.sh
. "$(dirname "$0")/lib/own-init.sh"
host a; host b; on b mount -n -o remount,size=1100M /var/lib/libvirt/qemu/ram || fail remount
IN_FILE="<memoryBacking><source type='file'/><access mode='shared'/></memoryBacking>"
linux base "mount -t tmpfs -o size=700M tmp /tmp; (while sleep 0.2; do echo tick; done) &
    read -r line; dd if=/dev/zero of=/tmp/big bs=1M count=650; echo filled; wait"
MIB=1024 FILL=900 boot a first "" "$IN_FILE"; MIB=1024 boot_linux a web "" "$IN_FILE"
fleet a b; { await 60 listed web && await 60 listed first; } || fail "they are not listed"
used() { on b df -m --output=used /var/lib/libvirt/qemu/ram | tail -n 1 | xargs; }
if [ "$1" != control ]; then
    hold first BeforePause; decant vm migrate first --to b --no-wait >/dev/null || fail "no move"; held first BeforePause
    ip link set to-b nomaster; await 120 phase failed; ip link set to-b master lan
    await 60 grep -q "keeping the pages" "$W/b-agent.log" || fail "no remnant"; sleep 3
fi
await 60 eval 'decant vm migrate web --to b >"$W/outcome" 2>&1' || bug "the remnant keeps web out: $(tail -n 1 "$W/outcome")"
echo "b's tmpfs has $(used) MiB in use, and its only VM is web"
exec 7<>"$(v b ttyconsole web)"; stty raw -echo <&7; cat <&7 >/dev/null 2>&1 & echo >&7
await 90 eval 'grep -q filled "$W/b/var/log/libvirt/qemu/web.console" || ! runs b web'
{ runs b web && advances b web; } || bug "web has died as it used its own RAM: $(state b web), with $(used) MiB still in use"
fine "web has used its RAM, and lives"
