#!/usr/bin/env python3
"""Eight hosts each move two quiet VMs of 8 MiB to one destination, at once, with default parameters. All links have 20 Mbit/s. There is no fault.
It is a bug if a move fails, a page fault takes over a second, or the destination's agent takes far more than its 300 MiB.
control: the moves go one after another."""
import time

from moves import CONTROL, brief, ended, events, migrate, say, show, verdict
from trial import ENDED, Fleet, boot, isolate, now, spawn

SOURCES = "abcdefgh"
fleet = Fleet(isolate(), SOURCES + "z", rate="20mbit")
vms, ids, peak = [], [], (0, 0)
settings = {"rate": 200, "threads": 1, "lazy": 600, "burst": 0}
[it.join() for it in [spawn(lambda host=host: vms.append(boot(fleet, host, 8, settings))) for host in SOURCES * 2]]
def order():
    for vm in vms:
        ids.append(migrate(fleet, vm, "z"))
        CONTROL and ended(fleet, ids[-1], 60)
began, orders = now(), spawn(order)
while now() < began + 400:
    usage = fleet.hosts["z"].usage()
    peak = max(peak, (usage.get("rss", 0) >> 10, usage.get("threads", 0)))
    if not orders.is_alive() and all(it["phase"] in ENDED for it in fleet.decant("migration", "list", record=False).answer or [{"phase": "?"}]):
        break
    time.sleep(0.5)
moves = [show(fleet, it) for it in ids]
failed = [it for it in moves if it["phase"] != "completed"]
[say(brief(it)) for it in failed]
wait = max((it["stats"].get("fault_latency") or {}).get("max_us", 0) for it in moves) / 1e6
pause = max(it["stats"].get("downtime_us") or 0 for it in moves) / 1e6
say(f"{now() - began:.0f} s, {sum(it['stats']['sent_bytes'] for it in moves) >> 20} MiB sent, {sum(it['stats']['streams_replaced'] for it in moves)} streams replaced, longest downtime {pause:.1f} s")
any(it["e"] == "bad" for it in events(fleet)) and verdict(fleet, True, "a wrong page")
verdict(fleet, failed or wait > 1 or peak[0] > 360, f"{len(failed)} of {len(moves)} moves failed, the longest fault took {wait:.1f} s, and the destination's agent had {peak[0]} MiB in {peak[1]} threads")
