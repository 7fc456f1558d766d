#!/usr/bin/env -S python3 -B
"""The proxy's caller suspends the guest to force its move through, while the source's agent is down. The move fails, so the guest must run on.
It takes a way. With `other`, someone else has suspended it, and it must stay paused."""

import sys

from rig import WAY_DISK, Host, Mailbox, Nova, main, wait


def test() -> list[str]:
    a, _ = Host("a", mbit=5), Host("b")
    a.boot_guest(mib=64, disk_more=WAY_DISK)
    nova = Nova(a.connect().domain(), "b")
    nova.await_precopy()
    a.kill("agent")
    wait(lambda: "None" in a.virsh("domjobinfo web", check=False), 60, "libvirt to end its job")
    (a.connect().domain() if "other" in sys.argv else nova.domain).Suspend()
    a.slow(None)
    a.start("agent")
    assert wait(lambda: nova.said, 120, "the call's end") != "success"
    if "other" in sys.argv:
        return [f"the suspended guest is {a.state()}"] * (a.state() != "paused (user)")
    return [f"the guest has stayed, and is {a.state()}"] * (not a.state().startswith("running") or Mailbox(a).wrong_pages() > 0)


main(test)
