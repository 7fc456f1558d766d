#!/usr/bin/env -S python3 -B
"""false-downtime.py [control]: QEMU's stream moves a guest that has 100 MiB of writes queued for an NBD disk, to which its host has 200 Mbit/s.
The downtime that decant gives must be the guest's. With `control` the engine carries it."""

import json
import sys
import time

import network_disks as lab
from network_disks import BY_STREAM, decant, main, say


def test() -> list[str]:
    a, b = lab.set_up()
    lab.boot(a, lab.disk("network", "type='raw' cache='none'", lab.serve("nbd")), BY_STREAM * ("control" not in sys.argv))
    a.slow(200)
    lab.order(a, "q")
    time.sleep(1.5)
    stops = lab.Stops()
    assert lab.move(b), "the guest does not move"
    time.sleep(1)
    stood, given = max(stops.seconds()), json.loads(decant("migration show web --json")[1])["stats"]["downtime_us"] / 1e6
    say(f"the guest stood still for {stood:.2f} s, and its downtime is {given:.2f} s")
    return [f"a pause of {stood:.1f} s is given as {given * 1000:.0f} ms"] * (stood > given + 1)


main(test)
