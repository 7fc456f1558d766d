#!/usr/bin/env python3
"""One VM moves over a fast link. Then the link turns slow, to 5 Mbit/s or to a rate that is given, and stays so. It loses no connection, and passes large packets.
A VM of 24 MiB is then moved the same way, up to three times. With `drain` its host is drained instead, which must succeed within 150 s.
control: there is no fast move first."""
import sys
import time

from moves import CONTROL, brief, ended, migrate, say, sent, verdict
from trial import IDLE, Fleet, boot, give_up, isolate, now

SLOW = next((it for it in sys.argv if it.endswith("mbit")), "5mbit")
fleet = Fleet(isolate(), "ab", capacity=2048, rate="100gbit")
big, small = boot(fleet, "b" if CONTROL else "a", 1536, IDLE), boot(fleet, "a", 24, IDLE)
time.sleep(3)
if not CONTROL:
    m = ended(fleet, migrate(fleet, big, "b"), 60) or give_up("no end")
    gbit = m["stats"]["sent_bytes"] * 8 / 1e3 / sum(it["duration_us"] for it in m["stats"]["rounds"])
    say(f"the fast move: {m['phase']}, at {gbit:.1f} Gbit/s")
    gbit > 6 or give_up("this machine is too busy for a fast move")
fleet.hosts["a"].cap(SLOW)
if "drain" in sys.argv:
    call = fleet.decant("host", "drain", "a", "--wait-blocked", "--timeout", "150s")
    say("host drain:", *call.err.strip().splitlines()[-1:])
    moves = [it for it in fleet.decant("migration", "list").answer if it["vm"] == small]
    [say(brief(it)[:70]) for it in moves]
    failures = sum(it["phase"] == "failed" for it in moves)
    verdict(fleet, failures or call.rc != 0, f"the drain exited with {call.rc}, and {failures} of its moves failed on a link that works at {SLOW}")
failures = 0
for _ in range(3):
    before, began = sent("a"), now()
    m = ended(fleet, migrate(fleet, small, "b"), 150) or give_up("no end")
    say(f"the link carried {(sent('a') - before) * 8 / 1e6 / (now() - began):.1f} Mbit/s for {now() - began:.0f} s:", brief(m))
    if m["phase"] == "completed":
        break
    failures += 1
    time.sleep(2)
verdict(fleet, failures, f"{failures} moves failed on a link that works at {SLOW}")
