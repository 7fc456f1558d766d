#!/usr/bin/env -S python3 -B
"""Nova forces a move by QEMU's stream whose rest takes over 30 s, in which QEMU answers no query. The guest must arrive."""

from rig import BY_STREAM, NOVA, POSTCOPY, Host, Mailbox, Nova, main, wait


def test() -> list[str]:
    a, b = Host("a"), Host("b")
    a.allow_postcopy()
    b.allow_postcopy()
    a.boot_guest(mib=128, hot_mib=100, writes_a_second=2000, more=BY_STREAM)
    a.slow(20)
    nova = Nova(a.connect().domain(), "b", NOVA | POSTCOPY)
    nova.await_precopy()
    nova.force_complete()
    wait(lambda: nova.said and nova.record, 240, "the answer")
    if nova.record != "completed" or not b.state().startswith("running"):
        return [f"the forced move has failed: {nova}"]
    return ["the guest has wrong pages"] * (Mailbox(b).wrong_pages() > 0)


main(test)
