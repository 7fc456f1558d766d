#!/usr/bin/env python3
"""C17. Postcopy is forbidden, and the bulk streams are slowed to 1 Mbit/s in all as the guest pauses. The control and urgent connections keep the whole link. About 25 s."""
from trial import *

fleet = Fleet(isolate(), "abcdefgh", rate="1gbit")
BUSY = {"rate": 50, "threads": 3, "fill": 50, "soft": 60, "small": 50, "lazy": 15}
slowed = {}


def slow_down(guest, step):
    if step == "before-pause" and guest.vm not in slowed:
        m = fleet.decant("migration", "show", guest.vm).answer
        quick = faults.ports(m["channels"].values())
        fleet.rules(m["id"], [f"ip saddr {fleet.hosts[guest.host].ip} tcp dport 7402 tcp sport != {quick} meta priority set {faults.CRAWLS['1mbit']}"])
        slowed[guest.vm] = now()


def trial(source, destination, streams):
    vm = boot(fleet, source, 128, BUSY)
    call = fleet.decant("vm", "migrate", vm, "--to", destination, "--postcopy", "never", "--max-downtime", "300ms", "--streams", streams, "--bandwidth", "400mbit", "--no-wait")
    if call.rc:
        give_up(call.err)
    word, m = outcome(fleet, SimpleNamespace(vm=vm, id=call.answer["id"], began=now()))
    fleet.rules(m["id"], None)
    at = {mark["milestone"]: mark["at_us"] / 1e6 for mark in m["timeline"]}
    vm in slowed or give_up(f"the guest was never paused: {m['failure']}")
    pause = at.get("resumed", at["ended"]) - at["paused"]
    print(f"{streams} streams: {word} after a pause of {pause:.1f} s; {m['stats']['streams_replaced']} replaced\n", end="")
    return word != "completed" or pause > 2


fleet.on_step = slow_down
slow = on_pairs(fleet, trial, [(1,), (1,), (4,), (16,)] * 3)
verdict(fleet, sum(slow), f"{sum(slow)} of {len(slow)} guests stayed, or were paused for over 2 s")
