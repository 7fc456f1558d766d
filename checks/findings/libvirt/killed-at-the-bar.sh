#!/bin/bash
# killed-at-the-bar.sh agent|libvirtd: the source's daemon is killed at each call by which it stops its guest, and at each by which
# it lets the guest run again after the destination has failed. A dead agent's call takes effect, and one to a dead libvirtd does not.
LIMIT=800; . "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = \"$W/relay.sock\"" host a; host b
touch "$W/steps"; python3 "$LIB/relay.py" "$W/relay.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" &
MIB=64 FILL=4 boot a web "$(disk /srv/vms/web.qcow2)"; v a autostart web >/dev/null
fleet a b
at_rest() { listed web 'a *running' && runs a web && ! phase active && [ -z "$(v b list --all --name)" ]; }
has_bar() { v a qemu-monitor-command web query-named-block-nodes | grep -q decant-bar; }
is_whole() { at_rest && ! has_bar && [ -L "$W/a/etc/libvirt/qemu/autostart/web.xml" ]; }
has_struck() { [ ! -s "$W/steps" ]; }
tries() { has_struck || { timeout 60 decant vm migrate web --to b --no-wait >/dev/null 2>&1; await 10 has_struck; }; }
ticks_pass() { [ "$(ticks a web)" -gt "$1" ]; }
FAIL_ON_B="xen-save-devices-state: kill -9 \$(cat $W/b/run/libvirt/qemu/web.pid)"
await 60 at_rest || fail "web is not listed"
# 34 is Suspend, 307 Confirm, and 15 comes just before autostart is put back.
for call in "blockdev-add decant-bar-2" "blockdev-add decant-bar-3" 34 \
    "blockdev-del decant-bar-3" "blockdev-del decant-bar-2" 307 15; do
    [ "$1" = agent ] && victim=${AGENT[a]} || victim=${LIBVIRTD[a]}
    { [[ $call = blockdev-add* || $call = 34 ]] || echo "$FAIL_ON_B"; echo "$call: kill -9 $victim"; } >"$W/next"; mv "$W/next" "$W/steps"
    await 90 tries || { runs b web && bug "the move went by without a bar"; fail "no call of $call"; }
    end "$victim" 2>/dev/null; "start_$1" a
    await 90 is_whole || bug "after a kill at $call: $(state a web), $(has_bar && echo with || echo no) bar, autostart: $(ls "$W/a/etc/libvirt/qemu/autostart"), on b: $(v b list --all --name)"
    await 60 ticks_pass "$(ticks a web)" || bug "after a kill at $call the guest does not advance"
    echo "a kill at $call did no harm"
done
! grep -q BAD "$W/a/var/log/libvirt/qemu/web.console" || bug "a wrong page"
fine "the guest runs on, with its autostart and no bar"
