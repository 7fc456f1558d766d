#!/usr/bin/env -S python3 -B
"""forced-disk-copy-never-ends.py [control]: with the nova.conf of openstack.md, Nova block-migrates a server that QEMU's stream carries.
Its guest writes to its disk faster than the link. Nova force-completes the move, by starting postcopy. With `control` the engine carries it."""

import sys
import time

import local_server as server
from rig import BY_STREAM, POSTCOPY, Host, main, say, wait


def test() -> list[str]:
    a, b = Host("a", mbit=16), Host("b")
    server.boot(a, [b], BY_STREAM * ("control" not in sys.argv))
    server.await_writes(1000)
    nova = server.migrate(a, b, POSTCOPY)
    wait(lambda: nova.stats.get("disk_processed") or nova.said, 60, "the disk's copy")
    time.sleep(5)
    assert not nova.said, nova.said
    nova.force_complete()
    if not wait(lambda: nova.has_switched, 20):
        say("the start of postcopy was refused")
        return []
    # Its 16 MiB of disk and 17 MiB of RAM need 18 s.
    wait(lambda: nova.said, 90)
    say(nova, "| on a:", a.state(), {key: nova.stats.get(key, 0) >> 20 for key in ("disk_processed", "memory_processed")})
    return ["the start of postcopy succeeded, and 90 s later the move has not ended"] * (not nova.said)


main(test)
