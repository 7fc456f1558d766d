#!/usr/bin/env python3
"""A destination's link falls from 3 Gbit/s to 100 Mbit/s. One source then sends it 16 streams, and another sends one. About 30 s."""
from trial import *

fleet = Fleet(isolate(), "abc", rate="3gbit")
SOLID = {**IDLE, "soft": 0}


def move(vm, streams):
    call = fleet.decant("vm", "migrate", vm, "--to", "c", "--streams", streams, "--no-wait")
    call.rc == 0 or give_up(call.err)
    return SimpleNamespace(vm=vm, id=call.answer["id"], began=now())


def sent():
    time.sleep(1)
    return now(), next(int(line.split()[9]) for line in Path(f"/proc/{fleet.hosts['b'].init}/net/dev").read_text().splitlines() if "eth0" in line)


first, many, one = boot(fleet, "b", 256, SOLID), boot(fleet, "a", 256, SOLID), boot(fleet, "b", 192, SOLID)
outcome(fleet, move(first, 16))
fleet.hosts["c"].cap("100mbit")
move(many, 16), time.sleep(1), move(one, 1)
samples = [sent() for _ in range(14)]
rates = [round((b[1] - a[1]) / (b[0] - a[0]) / 1e6, 1) for a, b in zip(samples, samples[3:])]
verdict(fleet, min(rates) < 3, f"the one stream had {rates} MB/s of 12.5, over 3 s each")
