#!/bin/bash
# stays-stopped.sh EVENT STEP [by-stream]: at that step of its move, a guest stops in a way that must leave it stopped, or end it.
#   preserve  it panics, and has <on_crash>preserve
#   crash     it panics, and has <on_crash>destroy
#   watchdog  it hangs, and its watchdog's action is to pause
#   shutdown  it powers off, after a `virsh reboot` and then a `virsh shutdown` before the move
# shellcheck disable=SC2015 # Each `||` is for the failure of any command before it.
. checks/findings/events/lib.sh
EVENT=$1 STEP=$2
[ "$EVENT" != preserve ] || more="<on_crash>preserve</on_crash>"
MACHINE=pc set_up "<panic model='isa'/><watchdog model='ib700' action='pause'/>" "$more"
[ "$EVENT" != shutdown ] || v a 'reboot web; shutdown web' >/dev/null
[ "$EVENT" != watchdog ] || order a i armed
hold_at "$STEP"
case $STEP in postcopy | after) home=b ;; *) home=a ;; esac
case $EVENT in
preserve) order $home p panic; wanted=crashed ;;
crash) order $home p panic; wanted="shut off (crashed)" ;;
watchdog) order $home h hang; wanted=paused ;;
shutdown) order $home o off; wanted="shut off (shutdown)" ;;
esac
let_go; await 25 is_in $home "$wanted" || bug "the guest is not $wanted; $(where)"
finish_move; sleep 3
is_in $home "$wanted" && [ "$(said boot)" = 1 ] || bug "the guest does not stay $wanted; $(where)"
! v $home qemu-monitor-command web --hmp 'info status' 2>&1 | grep -q 'status: running' || bug "the move has resumed the guest; $(where)"
! grep -q 'VM is dead' "$W/outcome" || bug "the move calls the VM lost; $(where)"
fine "the guest is $wanted; $(where)"
