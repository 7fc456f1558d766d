#!/usr/bin/env -S python3 -B
"""hung-set-up.py alarm|timeout [control]: Ceph holds its requests (`ceph osd pause`), so a move's destination cannot open the disk. With `control` Ceph works.

alarm: the guest runs on at its source, and nowhere else, so `vm list` must not say TWO COPIES.   timeout: `vm migrate --timeout 10s` must return in time."""

import sys
import time

import network_disks as lab
from network_disks import decant, main, say, wait


def test() -> list[str]:
    a, b = lab.set_up(vouched=lab.CEPH)
    lab.boot(a, lab.disk("network", "type='raw' cache='writeback'", lab.serve("rbd")))
    lab.rest(a)
    wait(lambda: "running" in decant("vm list")[1], 60, "the guest to be listed")
    if "control" not in sys.argv:
        lab.on_store("ceph osd pause")
        time.sleep(5)
    began = time.time()
    lab.move(b, "--timeout 10s")
    if sys.argv[1] == "timeout":
        took = time.time() - began
        return [f"--timeout 10s was ignored for {took:.0f} s"] * (took > 20)
    # The move's set-up may take 90 s to fail.
    is_alarm = wait(lambda: "TWO COPIES" in decant("vm list")[1], began + 120 - time.time())
    say(decant("vm list")[1], "| a:", a.state(), "| b:", b.state())
    assert lab.advances(), "the guest does not run"
    return ["a guest that has one copy is called TWO COPIES"] * bool(is_alarm)


main(test)
