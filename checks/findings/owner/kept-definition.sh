#!/bin/bash
# shellcheck disable=SC2015 # Each `||` is for the failure of any command before it.
# kept-definition.sh proxy|power-cut: a keeps the definition of a guest that runs on b, on a disk that has no lock. Nothing may start it on a.
#   proxy      the caller gives no --undefinesource. The guest then comes back by libvirt's own migration, and has its autostart again.
#   power-cut  a loses power before Confirm, and is back while the controller is down.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
assert_barred() {
    ! v a start web || bug "\`virsh start\` runs a second copy, $1"
    ! v a create "$W/domain.xml" || bug "\`virsh create\` runs a second copy, $1"
}
if [ "$1" = proxy ]; then
    TABLE=$PROXY; host a; host b; boot a web; v a autostart web
    by_proxy web
else
    TABLE="socket = '$W/a.sock'" host a; host b; echo "307: touch $W/struck; sleep infinity" >"$W/steps"
    python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
    boot a web; fleet a b; await 60 listed web || fail "web is not listed"
    await 30 decant vm migrate web --to b --no-wait; await 90 test -e "$W/struck" || fail "no Confirm"
    end "$CONTROLLER"; power_off a; power_on a
    assert_barred "before the agent is back"
    sed -i /^socket/d "$W/a/agent.toml"; start_agent a
fi
await 30 runs b web || fail "it does not run on b"
await 30 test ! -e "$W/a/var/lib/libvirt/qemu/save/web.save" || fail "the start blocker stays"
assert_barred "once the start blocker is down"
end "${AGENT[a]}"; power_off a; power_on a; ip neighbour flush all; on b ip neighbour flush all
assert_barred "after a reboot, with no agent"
# libvirt announces this one to the hook, and starts no QEMU.
v b migrate --offline --persistent web qemu+tcp://a/system || fail "the offline migration"
qemus=$(grep -c 'starting up' "$W/a/var/log/libvirt/qemu/web.log")
assert_barred "after an offline migration"
[ "$(grep -c 'starting up' "$W/a/var/log/libvirt/qemu/web.log")" = "$qemus" ] || bug "a second copy has run for a moment"
if [ "$1" = proxy ]; then
    start_agent a
    v b migrate --live web qemu+tcp://a/system || bug "it cannot come back"
    await 30 eval "v a dominfo web | grep -q '^Autostart: *enable'" || bug "it is back without its autostart"
    await 30 eval "[ -z \"\$(ls $W/a/var/lib/libvirt/decant/away)\" ]" && v a destroy web && v a start web || bug "it is back, and cannot be started"
else
    v a undefine web || bug "the definition cannot be removed"
fi
fine "only its owner could start it"
