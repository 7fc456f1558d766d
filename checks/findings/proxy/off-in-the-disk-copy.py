#!/usr/bin/env -S python3 -B
"""off-in-the-disk-copy.py [control]: Nova block-migrates a server by QEMU's stream, and its guest powers itself off while the disk is copied.
The call must end. About one try in five hangs, so it tries for 130 s, and one pass proves nothing. With `control` the engine makes the moves."""

import random
import sys
import time

import local_server as server
from rig import BY_STREAM, Host, main, say, wait


def does_call_end(a: Host, b: Host) -> bool:
    b.sh(f"rm -rf {server.HOME}")
    nova = server.migrate(a, b)
    nova.interval = 0.05
    wait(lambda: nova.stats.get("data_processed"), 60, "the copy")
    time.sleep(random.uniform(0.1, 0.6))
    server.power_off_from_inside(a)
    if not wait(lambda: nova.said, 30):
        say("30 s after the power-off:", nova, "| on a:", a.state(), "| on b:", b.state())
        return False
    assert nova.said != "success", "the guest moved before it stopped"
    return True


def test() -> list[str]:
    a, b = Host("a", mbit=40), Host("b")
    server.boot(a, [b], BY_STREAM * ("control" not in sys.argv))
    end = time.time() + 130
    while time.time() < end:
        if not does_call_end(a, b):
            return ["the guest is off, and its move does not end"]
        wait(lambda: b.state() == "undefined" and a.state().startswith("shut off"), 30, "both QEMUs to end")
        server.hard_reboot(a)
    return []


main(test)
