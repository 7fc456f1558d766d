#!/usr/bin/env -S python3 -B
"""Nova suspends the guest in precopy, to force its move through. The source's libvirtd is then restarted, which fails the move.

Nova has lost its connection, so it is decant that must resume the guest.
"""

from rig import Host, Nova, main, wait


def test() -> list[str]:
    a, _ = Host("a", mbit=5), Host("b")
    a.boot_guest()
    nova = Nova(a.connect().domain(), "b")
    nova.await_precopy()
    nova.domain.Suspend()
    assert a.state().startswith("paused") and not nova.said, f"it is not paused in precopy: {nova}"
    a.kill("libvirtd")
    a.start("libvirtd")
    a.slow(None)
    wait(lambda: a.phase() in ("failed", "cancelled"), 120, "the move to fail")
    return [] if wait(lambda: a.state().startswith("running"), 40) else [f"the VM stayed, and is {a.state()}"]


main(test)
