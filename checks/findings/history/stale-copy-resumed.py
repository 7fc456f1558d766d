#!/usr/bin/env python3
"""usage: [control|removed]. In postcopy the destination and the leader lose power together, and both come back.
`control`: only the destination does. `removed`: only the destination does, for good, and it is removed."""
import os
import sys
import time

sys.dont_write_bytecode = True
import common as t
from trial import in_postcopy

fleet = t.Fleet(t.isolate(), "ab", 256, rate="20mbit", etcd=t.ETCD)
a, b = fleet.hosts.values()
move = in_postcopy(fleet, "a", "b", 5)
time.sleep(1.5)
print("before:", t.must(fleet, "migration", "show", move.id)["phase"], t.listed(fleet, move.vm))
if "removed" in sys.argv:
    t.switch_off(b), t.heard(fleet, "a"), t.must(fleet, "host", "remove", "b")
else:
    t.reboot(b) if t.CONTROL else t.new_leader(fleet, lambda: t.reboot(b))
    t.heard(fleet, "ab")
time.sleep(20)
shown, state = t.must(fleet, "migration", "show", move.id), t.listed(fleet, move.vm)
print("after:", t.outcome(shown), [it["milestone"] for it in shown["timeline"]], state)
os.system(" ".join(w for w in fleet.client() if w != "--json") + f" migration show {move.id} | tail -n 4")
began = t.now()
call = fleet.decant("vm", "resolve", move.vm, "--resume")
time.sleep(2)
old = fleet.copies(move.vm)[0]
again = old.alive and old.steps.get("resume", 0) > began
t.verdict(again, f"the guest had run on b; 20 s later it is {state[:2]}; `vm resolve --resume` exits with {call.rc}; the stale copy runs again: {again}")
