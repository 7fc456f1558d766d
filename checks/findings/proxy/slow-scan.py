#!/usr/bin/env -S python3 -B
"""A call comes for a domain that the source's agent has yet to list, since its scan is slow. The call must wait for that, and succeed."""

import threading

from rig import CALL, Host, Nova, main, wait

LIST_ALL_DOMAINS = 273


def test() -> list[str]:
    a, b = Host("a", agent=False, proxy=False), Host("b")
    may_scan = threading.Event()
    may_scan.set()
    a.relay(lambda message, send, _: ((message.procedure, message.kind) == (LIST_ALL_DOMAINS, CALL) and may_scan.wait(), send()))
    a.start("agent"), a.start("proxy")
    a.define(mib=64)
    may_scan.clear()
    a.virsh("start web")
    nova = Nova(a.connect().domain(), "b")
    wait(lambda: nova.said, 8)
    may_scan.set()
    wait(lambda: nova.said, 90)
    return [f"the domain has not moved: {nova}"] * (nova.said != "success" or not b.qemu())


main(test)
