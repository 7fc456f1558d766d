#!/usr/bin/env python3
"""C19. The bulk streams, and new ones, are slowed to 1 Mbit/s in all as the guest pauses. Their sockets then take about 10 s of that.
The control and urgent connections keep the whole link. About 45 s."""
from trial import *

fleet = Fleet(isolate(), "abcdefgh", rate="1gbit")
CALM = {"rate": 50, "threads": 3, "soft": 60, "small": 50, "lazy": 15}


def slow_down(guest, step):
    if step == "before-pause":
        m = fleet.decant("migration", "show", guest.vm).answer
        quick = faults.ports(m["channels"].values())
        fleet.rules(m["id"], [f"ip saddr {fleet.hosts[guest.host].ip} tcp dport 7402 tcp sport != {quick} meta priority set {faults.CRAWLS['1mbit']}"])


def trial(source, destination):
    vm = boot(fleet, source, 32, CALM)
    call = fleet.decant("vm", "migrate", vm, "--to", destination, "--streams", 4, "--no-wait")
    if call.rc:
        give_up(call.err)
    until(lambda: fleet.decant("migration", "postcopy", vm).rc == 0 or fleet.decant("migration", "show", vm).answer["phase"] in ENDED, 30, "postcopy")
    word, m = outcome(fleet, SimpleNamespace(vm=vm, id=call.answer["id"], began=now()))
    fleet.rules(m["id"], None)
    at = {mark["milestone"]: mark["at_us"] / 1e6 for mark in m["timeline"]}
    word == "completed" or give_up(f"the guest {word}: {m['failure']}")
    return at["ended"] - at["resumed"]


fleet.on_step = slow_down
took = sorted(on_pairs(fleet, trial, [()] * 40))
print(*(f"{it:.1f}" for it in took))
slow = sum(it > 8 for it in took)  # as the outsider's judge allows
verdict(fleet, slow, f"{slow} of {len(took)} postcopies took over 8 s")
