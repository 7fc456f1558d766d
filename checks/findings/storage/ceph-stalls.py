#!/usr/bin/env -S python3 -B
"""ceph-stalls.py cancel|lost|full|plain [control]: a guest has a raw RBD disk, which it does not need just now. It must not stand still for over 2 s.

cancel: its move is cancelled in precopy, and it is then moved to a third host.   lost: the destination loses power instead.
full: Ceph is full.   plain: nothing is wrong, and the guest has six volumes.   With `control` the server is vouched for, so no snapshot is made."""

import sys
import threading
import time

import network_disks as lab
from network_disks import decant, main, move, on_store, say, wait

WAY = sys.argv[1]


def test() -> list[str]:
    a, b, c = lab.set_up("abc", lab.CEPH if "control" in sys.argv else lab.NBD)
    disks = [lab.disk("network", "type='raw' cache='writeback'", lab.serve("rbd", f"web{n}"), n) for n in range(6 if WAY == "plain" else 1)]
    on_store("ceph tell mon.a config set paxos_propose_interval 1")  # Ceph's default. The lab's server has 0.1.
    lab.boot(a, "".join(disks))
    lab.rest(a)
    if WAY == "full":
        # A manager would notice a pool's quota, and this cluster has none. Its OSD notices by itself that it is full.
        on_store("ceph osd set-nearfull-ratio 0.001; ceph osd set-backfillfull-ratio 0.002; ceph osd set-full-ratio 0.003")
        wait(lambda: "OSD_FULL" in on_store("ceph health detail"), 60, "Ceph to be full")
        time.sleep(3)
    assert lab.advances(), "the guest does not run before the move"
    is_cut_short = WAY in ("cancel", "lost")
    if is_cut_short:
        a.slow(20)
    stops, mover = lab.Stops(), threading.Thread(target=move, args=(b,), daemon=True)
    mover.start()
    if is_cut_short:
        wait(lambda: b.state().startswith("paused") and "active" in decant("migration list")[1], 30, "precopy")
        time.sleep(1.5)
        if WAY == "lost":
            b.power_off()
        else:
            decant("migration cancel web")
    mover.join(60)
    if is_cut_short:
        a.slow(None)
        assert any(move(c) for _ in range(4)), "the guest does not move"
    time.sleep(1)
    say(decant("vm list")[1])
    total = sum(stops.seconds())
    return [f"the guest stood still for {total:.1f} s"] * (total > 2)


main(test)
