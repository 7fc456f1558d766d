#!/usr/bin/env python3
"""In postcopy the source loses power for good while no controller runs. The guest should be ended after the timeout.
control: the controller runs."""
import time

from moves import CONTROL
from trial import Fleet, in_postcopy, isolate, now, verdict

TIMEOUT_S, KILLING_S = 2, 11
fleet = Fleet(isolate(), "ab", rate="20mbit")
move = in_postcopy(fleet, "a", "b", TIMEOUT_S, mib=128)
for node in [move.source, *fleet.controllers * (not CONTROL)]:
    node.hands.acquire()
    node.power_off()
began = now()
while move.guest.alive and now() < began + TIMEOUT_S + KILLING_S:
    time.sleep(0.1)
verdict(fleet, move.guest.alive, "the guest still waits for a dead source" if move.guest.alive else f"the guest was ended after {now() - began:.0f} s")
