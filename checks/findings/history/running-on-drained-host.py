#!/usr/bin/env python3
"""The leader loses sight of b in a move a -> b. The move is `completed`, and a is `drained` and switched off. Then the lead changes.
With `control` it does not."""
import sys

sys.dont_write_bytecode = True
from common import *

fleet = Fleet(isolate(), "abc", 128, etcd=ETCD)
a, b, c = fleet.hosts.values()
vm = boot(fleet, "a", 8)
id = must(fleet, "vm", "migrate", vm, "--to", "b", "--bandwidth", "10mbit", "--no-wait")["id"]
fleet.rules("cut", faults.apart([b], fleet.controllers))
until(lambda: time.sleep(0.1) or outcome(must(fleet, "migration", "show", id)) == "completed", 60, "completion")
must(fleet, "host", "drain", "a"), switch_off(a), heard(fleet, "c")
before = listed(fleet, vm)
CONTROL or new_leader(fleet)
heard(fleet, "c"), time.sleep(3)
after = listed(fleet, vm)
runs_on(fleet, vm) == ["b"] or give_up(f"it runs on {runs_on(fleet, vm)}")
verdict(after[:2] == ("running", "a"), f"the guest runs on b, and its move is `{outcome(must(fleet, 'migration', 'show', id))}`; `vm list` had {before[:2]}, and now has {after}")
