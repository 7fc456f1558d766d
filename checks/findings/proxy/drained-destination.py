#!/usr/bin/env -S python3 -B
"""A cloud has chosen b before that was drained. b may be rebooted at any moment, so no call may bring it a guest."""

from rig import Host, main, say, wait

RECORD = "/var/lib/libvirt/decant-drained"


def test():
    a, b = Host("a"), Host("b", agent=False)
    # What a drain leaves, even after a reboot, and on a host without the package's hook.
    b.sh(f"touch {RECORD}"), b.start("agent")
    a.boot_guest(mib=32)
    for manner in "--p2p", "--p2p --postcopy":
        said = a.virsh(f"migrate --live {manner} web qemu+tcp://b/system", proxied=True, check=False)
        say(f"`{manner}`: {said or 'success'}")
        if "has drained this host" not in said or not a.state().startswith("running"):
            return [f"`{manner}` was not refused"]
        wait(lambda: b.state() == "undefined", 30, "b's copy to end")
    b.sh(f"rm {RECORD}")
    return ["it does not move to an open host"] * bool(a.virsh("migrate --live --p2p web qemu+tcp://b/system", proxied=True, check=False))


main(test)
