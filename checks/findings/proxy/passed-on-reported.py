#!/usr/bin/env -S python3 -B
"""passed-on-reported.py CASE: what the source's agent reports of a call that is passed on.

  moving   it is in precopy
  lost     its guest is destroyed there
  held     its copy is held, and then resumed"""

import os
import signal
import sys

from rig import NOVA, PASSING_ON, Host, Nova, W, main, wait


def test() -> list[str]:
    a, b = Host("a"), Host("b")
    a.boot_guest(mib=64, hot_mib=32, writes_a_second=2000)
    nova = Nova(a.connect().domain(), "b", NOVA, bandwidth=1, **PASSING_ON)
    nova.await_precopy()

    def expect(*wanted: str) -> list[str]:
        def listed() -> list[str]:
            return [(it.get("failure") or {}).get("vm_outcome", it["phase"]) for it in a.report()["migrations"]]

        return [] if wait(lambda: listed() == list(wanted), 30) else [f"the report has {listed()}, not {list(wanted)}"]

    if sys.argv[1] == "moving":
        return ["a move that is under way is in no report"] * (not a.phase())
    if sys.argv[1] == "lost":
        os.kill(a.qemu(), signal.SIGKILL)
        return expect("lost")
    b.kill("agent")  # Nobody can now say that the guest never ran there.
    b.signal("libvirtd", signal.SIGSTOP)
    nova.downtime_ms = 2_000_000
    wait(lambda: "postmigrate" in a.virsh("qemu-monitor-command web query-status"), 120, "the last page")
    b.kill("libvirtd")
    b.start("libvirtd")
    assert "kept paused" in wait(lambda: nova.said, 120, "the answer"), nova
    wrong = expect("in-doubt")
    a.sh(f"{W}/decant vm resolve web --resume --local={a.dir}/agent.toml")
    return wrong + expect("stayed")


main(test)
