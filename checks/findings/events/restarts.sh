#!/bin/bash
# restarts.sh EVENT STEP [proxy] [by-stream]: at that step of its move, a guest stops in a way that has libvirt restart it.
#   reboot    it powers off, after a `virsh reboot` before the move
#   poweroff  it powers off, and has <on_poweroff>restart
#   panic     it panics, and has <on_crash>restart
# libvirt must restart it once, and call it running. It must then move, and a `virsh shutdown` must still end it.
# shellcheck disable=SC2015 # Each `||` is for the failure of any command before it.
. checks/findings/events/lib.sh
EVENT=$1 STEP=$2 BY=$3
case $EVENT in poweroff) more="<on_poweroff>restart</on_poweroff>" ;; panic) more="<on_crash>restart</on_crash>" ;; esac
set_up "<panic model='isa'/>" "$more"
if [ "$EVENT" = reboot ]; then v a reboot web >/dev/null; await 10 has_said button || fail "the guest misses its button"; fi
hold_at "$STEP"
case $STEP in postcopy | after) home=b ;; *) home=a ;; esac
[ "$EVENT" != reboot ] || { advances $home web; [ "$(said button)" = 1 ]; } || bug "the move has pressed the power button again"
if [ "$EVENT" = panic ]; then order $home p panic; else order $home o off; fi
# libvirt waits 30 s for its job. Only a precopy and a postcopy go on for longer.
let_go; await 25 has_said boot 2 || bug "the guest is not restarted; $(where)"
finish_move
# In a controller's set-up the source holds no job yet, so that move goes on.
[ "$STEP" != setup ] || ! runs b web || home=b
await 30 runs $home web && await 30 advances $home web || bug "the restarted guest does not run; $(where)"
if [ $home = a ] && [ "$BY" != proxy ]; then migrate web b >/dev/null; home=b; fi
runs $home web && advances $home web && [ "$(said boot)" = 2 ] && ! has_said BAD || bug "the guest does not run on after its restart; $(where)"
[ "$EVENT" != reboot ] || {
    v $home qemu-monitor-command web --hmp "o /b 0x3ff 111" >/dev/null
    await 20 is_in $home "shut off" || bug "the reboot is still pending; $(where)"
}
fine "libvirt has restarted the guest; $(where)"
