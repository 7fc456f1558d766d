#!/usr/bin/env python3
"""usage: [control] [leader]. The controller loses sight of b while a drain of a moves a VM there. The move completes, and a is opened again.
Then `rebalance back --to a` must name the VM. `control`: b falls silent only after the move. `leader`: the lead changes before the rebalance."""
import sys
import time

sys.dont_write_bytecode = True
import common as t

fleet = t.Fleet(t.isolate(), "ab", 128, rate="20mbit", etcd=t.ETCD)
a, b = fleet.hosts.values()
vm = t.boot(fleet, "a", 16)
t.must(fleet, "host", "drain", "a", "--no-wait")
t.until(lambda: (fleet.decant("migration", "show", vm).answer or {}).get("phase") == "active", 30, "precopy")
if t.CONTROL:
    t.must(fleet, "host", "drain", "a"), time.sleep(2)
fleet.rules("cut", t.faults.apart([b], fleet.controllers))
t.until(lambda: time.sleep(0.2) or t.outcome(t.must(fleet, "migration", "show", vm)) == "completed", 60, "completion")
t.heard(fleet, "a"), time.sleep(2), t.must(fleet, "host", "uncordon", "a")
if "leader" in sys.argv:
    t.new_leader(fleet), t.heard(fleet, "a")
call = fleet.decant("rebalance", "back", "--to", "a", "--timeout", "40s")
t.runs_on(fleet, vm) == ["b"] or t.give_up("it does not run on b")
t.verdict(call.rc == 0, f"the VM runs on b, and is listed as {t.listed(fleet, vm)[:2]}; `rebalance back` exits with {call.rc}: {call.answer} {call.err}")
