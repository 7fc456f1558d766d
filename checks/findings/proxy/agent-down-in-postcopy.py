#!/usr/bin/env -S python3 -B
"""agent-down-in-postcopy.py timeout=SECONDS [frozen]: in postcopy the source's agent is dead, or frozen, for longer than that timeout.
Its host lives, so the guest must wait for it, even across a restart of the destination's agent."""

import signal
import sys

from rig import NOVA, POSTCOPY, TIMEOUT, Host, Mailbox, Nova, main, say, wait

IS_FROZEN = "frozen" in sys.argv


def test():
    a, b = Host("a", mbit=40), Host("b")
    a.boot_guest()
    nova = Nova(a.connect().domain(), "b", NOVA | POSTCOPY)
    nova.await_postcopy(b)
    a.signal("agent", signal.SIGSTOP) if IS_FROZEN else a.kill("agent")
    wait(lambda: b.phase() == "postcopy-paused", 30, "the pause")
    b.kill("agent"), b.start("agent")
    if wait(lambda: not b.qemu(), TIMEOUT + 10):
        return ["the guest was killed, though its source had every missing page"]
    a.slow(None)
    a.signal("agent", signal.SIGCONT) if IS_FROZEN else a.start("agent")
    wait(lambda: nova.said and nova.record, 90, "the call's end")
    say(nova)
    return ["the guest has not moved whole"] * bool((nova.said, nova.record) != ("success", "completed") or Mailbox(b).wrong_pages())


main(test)
