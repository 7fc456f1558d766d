#!/usr/bin/env -S python3 -B
"""passed-on-host-lost.py source|destination: that host loses power once Nova has forced a call that is passed on, and comes back. With `dark` it stays off.
With `agent` the source's agent then restarts.
A guest that lacks pages must be ended. A source that is left must run its guest."""

import sys

from rig import NOVA, PASSING_ON, POSTCOPY, Host, Mailbox, Nova, main, wait


def test() -> list[str]:
    a, b = Host("a", mbit=10), Host("b")
    a.allow_postcopy()
    b.allow_postcopy()
    a.boot_guest(hot_mib=100)
    nova = Nova(a.connect().domain(), "b", NOVA | POSTCOPY, **PASSING_ON)
    nova.await_precopy()
    nova.force_complete()
    wait(lambda: a.state().startswith("paused"), 60, "the switchover")
    lost, left = (a, b) if "source" in sys.argv else (b, a)
    lost.power_off()
    if "dark" not in sys.argv:
        lost.boot()
    if "agent" in sys.argv:
        a.kill("agent")
        a.start("agent")
    if not wait(lambda: not b.qemu() if left is b else nova.said and a.state().startswith("running"), 120):
        return [f"the other host's copy still waits: {left.state()}"]
    return ["the guest has wrong pages"] * (left is a and Mailbox(a).wrong_pages() > 0)


main(test)
