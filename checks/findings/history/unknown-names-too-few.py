#!/usr/bin/env python3
"""A VM goes a -> b -> c. The store is put back to a copy from when it was on a, while b and c are out of the controller's sight.
With `control` the controller restarts on its true store."""
import sys

sys.dont_write_bytecode = True
from common import *

fleet = Fleet(isolate(), "abc", 128)
a, b, c, controller = *fleet.hosts.values(), fleet.controllers[0]
data, copy = controller.disk / "data", controller.disk / "copy"
vm = boot(fleet, "a", 8)
new_leader(fleet, lambda: sh("cp", "-a", data, copy)), heard(fleet, "abc")
must(fleet, "vm", "migrate", vm, "--to", "b"), must(fleet, "vm", "migrate", vm, "--to", "c")
time.sleep(1)
fleet.rules("cut", faults.apart([b, c], [controller]))
new_leader(fleet, lambda: CONTROL or (shutil.rmtree(data), copy.rename(data)))
heard(fleet, "a"), time.sleep(5)
state, host, reason = listed(fleet, vm)
runs_on(fleet, vm) == ["c"] or give_up(f"it runs on {runs_on(fleet, vm)}")
verdict(host != "c" and "`c`" not in reason, f"the guest runs on c, and `vm list` has it {state} on {host}: {reason}")
