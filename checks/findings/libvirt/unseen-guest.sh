#!/bin/bash
# unseen-guest.sh container|emulator|agent-down: a guest runs on a host of which the operator has heard that it may be rebooted.
#   container    the agent has a PID namespace of its own, and a QEMU runs outside it
#   emulator     it runs without KVM, in a program whose name decant does not know
#   agent-down   virsh starts a domain while the agent is down
. "$(dirname "$0")/lib/hosts.sh"
host a
case $1 in
container)
    daemon a qemu qemu-system-x86_64 -m 128 -nodefaults -display none -kernel /srv/vms/guest -append 16 \
        -serial file:/var/log/libvirt/qemu/web.console
    await 120 grep -q tick "$W/a/var/log/libvirt/qemu/web.console" || fail "the guest does not run"
    start_agent() { daemon a agent unshare -pf --mount-proc decant agent --config "$W/a/agent.toml"; }
    fleet a
    timeout 120 decant host drain a 2>&1 | tee "$W/said"
    grep -q 'cannot see a guest outside its container' "$W/said" && ! grep -q 'may be rebooted' "$W/said" && fine "the container blocks the drain"
    grep -q 'may be rebooted' "$W/said" && await 60 advances a web || fail "the drain"
    bug "a host is drained, with a guest outside its agent's container" ;;
emulator)
    cp "$(command -v qemu-system-x86_64)" "$W/bin/homemade"
    daemon a qemu "$W/bin/homemade" -L /usr/share/seabios -L /usr/share/qemu -m 128 -nodefaults -display none -kernel /srv/vms/guest -append 16 \
        -serial file:/var/log/libvirt/qemu/web.console
    await 120 grep -q tick "$W/a/var/log/libvirt/qemu/web.console" || fail "the guest does not run"
    fleet a
    timeout 120 decant host drain a 2>&1 | tee "$W/said"
    grep -q homemade "$W/said" && fine "the emulator blocks the drain"
    grep -q 'may be rebooted' "$W/said" && await 60 advances a web || fail "the drain"
    grep -q 'unless it runs guests .* that decant does not know' "$W/said" && fine "the drain says what it cannot see"
    bug "a host is drained, with a guest in an unknown emulator" ;;
agent-down)
    define a web
    install -D packaging/libvirt-hook "$W/a/etc/libvirt/hooks/qemu.d/decant"; end "${LIBVIRTD[a]}"; start_libvirtd a
    fleet a
    timeout 120 decant host drain a || fail "the host is not drained"
    is_refused() { ! v a start web >"$W/said" 2>&1 && grep -q 'decant has drained' "$W/said"; }
    is_refused || fail "the hook does not refuse: $(cat "$W/said")"
    # The lock goes with the agent's last thread.
    end "${AGENT[a]}"; await 60 on a flock --nonblock --shared /run/libvirt/decant-drained true
    is_refused && fine "libvirt refuses to start it"
    await 60 runs a web || fail "it did not start for another reason: $(cat "$W/said")"
    bug "a domain has started on a drained host while its agent is down" ;;
*) fail "which?" ;;
esac
