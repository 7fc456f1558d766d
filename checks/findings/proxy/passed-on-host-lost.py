#!/usr/bin/env -S python3 -B
"""passed-on-host-lost.py source|destination: that host loses power in the postcopy of a call that is passed on, and comes back.
A guest that lacks pages must be ended. A source's copy must be ended, or reported as held."""

import sys

from rig import NOVA, PASSING_ON, POSTCOPY, Host, Nova, main, wait


def test() -> list[str]:
    a, b = Host("a", mbit=10), Host("b")
    a.allow_postcopy()
    b.allow_postcopy()
    a.boot_guest(hot_mib=100)
    Nova(a.connect().domain(), "b", NOVA | POSTCOPY, **PASSING_ON).await_postcopy(b)
    lost, left = (a, b) if "source" in sys.argv else (b, a)
    lost.power_off()
    lost.boot()
    is_settled = wait(lambda: not left.qemu() or any(it["state"] == "held" for it in left.report()["vms"]), 60)
    return [f"the other host's copy waits for ever: {left.state()}"] * (not is_settled)


main(test)
