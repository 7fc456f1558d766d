#!/usr/bin/env python3
"""A host dies and is removed, so its VM is `failed`. Its replacement is added under its name, before that machine is up.
With `control` the replacement is up first."""
import sys

sys.dont_write_bytecode = True
from common import *

fleet = Fleet(isolate(), "ab", 128, etcd=ETCD)
a = fleet.hosts["a"]
vm = boot(fleet, "a", 8)
switch_off(a), heard(fleet, "b"), must(fleet, "host", "remove", "a")
time.sleep(2)
before = listed(fleet, vm)
before[0] == "failed" and not runs_on(fleet, vm) or give_up(f"it is {before}")
CONTROL and a.power_on()
fleet.decant("host", "add", "a", f"{a.ip}:7401")
time.sleep(3)
after, clear = listed(fleet, vm), fleet.decant("vm", "destroy", vm, "--if-failed")
print("events:", [(e["event"], e.get("state")) for e in must(fleet, "events") if e["event"] == "vm"])
verdict(after[0] == "running", f"the dead VM was {before[:2]}, and is now {after}; `vm destroy --if-failed` exits with {clear.rc}: {' '.join(clear.err.split())}")
