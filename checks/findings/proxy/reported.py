#!/usr/bin/env -S python3 -B
"""Nova permits postcopy, and forces the move of a domain that the engine declines. The source's agent must report that move."""

from rig import BY_STREAM, NOVA, POSTCOPY, Host, Mailbox, Nova, main, wait


def test():
    a, b = Host("a"), Host("b")
    a.allow_postcopy(), b.allow_postcopy()
    a.boot_guest(hot_mib=100, writes_a_second=2000, more=BY_STREAM)
    nova = Nova(a.connect().domain(), "b", NOVA | POSTCOPY, bandwidth=1)
    nova.await_precopy(), nova.force_complete()
    wait(lambda: nova.said and nova.record, 200, "the move's end")
    assert (nova.said, nova.record, Mailbox(b).wrong_pages()) == ("success", "completed", 0), nova
    return ["no agent reports the move"] * (not wait(lambda: a.phase() == "completed", 10))


main(test)
