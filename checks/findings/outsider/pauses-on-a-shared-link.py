#!/usr/bin/env python3
"""C18. Three sources move guests to one destination over 20 Mbit/s, with postcopy forbidden and a goal of 100 ms. It prints each pause.
A measurement, for a quiet machine. About 3 minutes.
The guests write at a steady rate. With `burst` they speed up before a pause, which takes this link 200 ms, though nothing else is on it."""
from trial import *

GOAL_MS = 100
fleet = Fleet(isolate(), "abcd", rate="20mbit")
pauses, failures = [], []


def work(source, mib):
    for _ in range(3):
        vm = boot(fleet, source, mib, {"rate": 20, "threads": 1, "lazy": 600} | ({} if "burst" in sys.argv else {"burst": 0}))
        call = fleet.decant("vm", "migrate", vm, "--to", "d", "--postcopy", "never", "--max-downtime", f"{GOAL_MS}ms", "--no-wait")
        call.rc == 0 or give_up(call.err)
        _, m = outcome(fleet, SimpleNamespace(vm=vm, id=call.answer["id"], began=now()), 300)
        print(vm, m["stats"]["downtime_us"], "us after", len(m["stats"]["rounds"]), "rounds:", m["stats"].get("switchover_reason"), flush=True)
        failures.append(m["failure"]["message"]) if m["failure"] else pauses.append(m["stats"]["downtime_us"] // 1000)


began = now()
[thread.join() for thread in [spawn(work, source, mib) for source, mib in zip("abc", (6, 8, 10))]]
late = [it for it in pauses if it > GOAL_MS]
verdict(fleet, late or failures, f"{len(late)} of {len(pauses)} pauses were over the goal: {sorted(pauses)} ms, in {now() - began:.0f} s; failures: {failures}")
