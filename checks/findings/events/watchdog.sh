#!/bin/bash
# watchdog.sh MODEL CASE: a guest feeds a watchdog of 6 s, whose action is to power it off. It is moved by postcopy.
#   cut, a-agent, b-agent  for 9 s the link is cut, or that agent is down. The guest must run on, and get the action when it hangs later.
#   hung                   the guest waits for 2 s, hangs in postcopy, and its watchdog expires there. It must get the action all the same.
#   hung-early             the same, for a guest that hangs just before its pause, and so waits for no page.
# shellcheck disable=SC2015 # Each `||` is for the failure of any command before it.
. checks/findings/events/lib.sh
MODEL=$1 CASE=$2
case $MODEL in
ib700) MACHINE=pc letter=i ;;
itco) letter=t ;;
i6300esb) letter=e address="<address type='pci' bus='0' slot='16'/>" ;;
esac
set_up "<watchdog model='$MODEL' action='poweroff'>$address</watchdog>"
order a "$letter" armed
if [ "$CASE" = hung-early ]; then
    hold_postcopy web; start_move; held web Precopy; order a h hang; to_held_postcopy web
else
    hold_at postcopy
fi
case $CASE in
cut) ip link set to-b nomaster; sleep 9; ip link set to-b master lan ;;
?-agent) end "${AGENT[${CASE::1}]}"; sleep 9; start_agent "${CASE::1}" ;;
hung) ip link set to-b nomaster; sleep 2; ip link set to-b master lan; order b h hang; sleep 9 ;;
hung-early) sleep 9 ;;
esac
finish_move
if [[ $CASE != hung* ]]; then
    await 20 advances b web && [ "$(said boot)" = 1 ] || bug "the watchdog has ended a guest that waited for a page; $(where)"
    order b h hang
fi
# An ib700 that decant has started again takes 30 s.
await "$([ "$MODEL $CASE" = "ib700 hung" ] && echo 45 || echo 15)" is_in b "shut off" || bug "the guest hangs, and its watchdog does nothing; $(where)"
fine "only a guest that hangs gets the action; $(where)"
