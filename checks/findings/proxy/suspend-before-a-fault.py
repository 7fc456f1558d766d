#!/usr/bin/env -S python3 -B
"""suspend-before-a-fault.py libvirtd|agent: that part of the source dies just after a `virsh suspend` in the precopy of QEMU's stream.
The guest must stay paused. The agent is stopped round the two, so that it cannot notice the suspend in between."""

import signal
import sys

from rig import BY_STREAM, NOVA, Host, Nova, main, wait


def test() -> list[str]:
    a, b = Host("a"), Host("b")
    a.boot_guest(mib=64, more=BY_STREAM)
    domain = a.connect(proxied=False).domain()
    nova = Nova(a.connect().domain(), "b", NOVA, bandwidth=1)
    nova.await_precopy()
    a.signal("agent", signal.SIGSTOP)
    domain.Suspend()
    a.kill(part := sys.argv[1])
    if part == "libvirtd":
        a.signal("agent", signal.SIGCONT)
        wait(lambda: "without libvirtd" in a.log("agent") or "it stays paused" in a.log("agent"), 60, "the agent to notice")
    a.start(part)
    wait(lambda: a.phase() in ("failed", "cancelled") and not b.qemu(), 120, "the move's end")
    return ["the guest that was suspended runs"] * (not wait(lambda: a.state() == "paused (user)", 15))


main(test)
