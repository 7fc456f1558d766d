#!/usr/bin/env python3
"""A move with `--postcopy never --max-downtime 10s` has just paused its guest when four other hosts begin to send VMs to the same
destination. There is no fault, and its guest writes at a steady rate. It should have the link to itself from its last round until its commit.
control: the other hosts send nothing."""
import time

from moves import CONTROL, brief, ended, migrate, say, sent, verdict
from trial import IDLE, Fleet, boot, give_up, isolate, now, spawn, until

GOAL, OTHERS = 10, "bcde"
fleet = Fleet(isolate(), "abcdez", capacity=2048, rate="200mbit")
others = [boot(fleet, host, 256, IDLE) for host in OTHERS]
vm = boot(fleet, "a", 144, {"rate": 60000, "threads": 2, "lazy": 600, "burst": 0})
time.sleep(2)
steps = {}
fleet.on_step = lambda guest, step: guest.vm == vm and steps.setdefault(step, now())
id = migrate(fleet, vm, "z", "--postcopy", "never", "--max-downtime", f"{GOAL}s")
until(lambda: "pause" in steps, 100, "pause")
[spawn(migrate, fleet, it, "z") for it in others * (not CONTROL)]
intruded = 0
while "resume" not in steps:
    before, began = {it: sent(it) for it in "a" + OTHERS}, now()
    time.sleep(1)
    rates = {it: round((sent(it) - before[it]) * 8 / 1e6 / (now() - began)) for it in before}
    if "resume" not in steps:
        intruded += sum(rates[it] for it in OTHERS) > 50
        say(f"{now() - steps['pause']:4.1f} s into the pause, Mbit/s by host:", rates)
m = ended(fleet, id, 30) or give_up("no end")
say(brief(m))
took = steps["resume"] - steps["pause"]
verdict(fleet, intruded and took > GOAL, f"other precopies used the link in {intruded} s of the pause, which took {took:.1f} s against a goal of {GOAL} s ({m['phase']})")
