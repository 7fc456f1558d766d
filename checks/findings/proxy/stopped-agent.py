#!/usr/bin/env -S python3 -B
"""The source's agent gets SIGTERM in the precopy of QEMU's stream, and stays away.

The move must end, and leave a guest that has its autostart and can be paused and resumed."""
import signal
import threading

from rig import Host, main, wait


def test():
    a, _, said = Host("a"), Host("b"), []
    a.boot_guest(mib=64, disk_more="<shareable/>")
    a.virsh("autostart web")
    a.slow(1)
    migrate = "migrate --live --p2p web qemu+tcp://b/system || echo FAILED"
    threading.Thread(target=lambda: said.append(a.virsh(migrate, proxied=True, check=False)), daemon=True).start()
    wait(lambda: said or '"active"' in a.virsh("qemu-monitor-command web query-migrate"), 90, "precopy")
    assert not said, said
    a.signal("agent", signal.SIGTERM)
    wait(lambda: a.daemons["agent"].poll() is not None, 90, "the agent to stop")
    a.virsh("domjobabort web", check=False)
    wait(lambda: "None" in a.virsh("domjobinfo web", check=False), 90, "the end")
    a.virsh("suspend web")
    wrong = ["the guest can never be resumed from a pause"] * bool(a.virsh("resume web", check=False))
    wrong += ["the caller hears of no failure"] * (not wrong and "FAILED" not in str(wait(lambda: said, 90)))
    return wrong + ["it has lost its autostart"] * ("web" not in a.virsh("list --autostart --name"))


main(test)
