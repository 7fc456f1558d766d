#!/usr/bin/env python3
"""Both hosts of a move fall out of the leader's sight in its precopy, and the move completes. Five minutes later the VM is `unknown`.
With `control` the cut comes after the move. It takes 5.5 minutes, since that time is no setting."""
import sys

sys.dont_write_bytecode = True
from common import *

fleet = Fleet(isolate(), "abc", 128)
a, b, c = fleet.hosts.values()
vm = boot(fleet, "a", 8)
must(fleet, "vm", "migrate", vm, "--to", "b", *([] if CONTROL else ["--bandwidth", "10mbit", "--no-wait"]))
time.sleep(0.5)
fleet.rules("cut", faults.apart([a, b], fleet.controllers))
until(lambda: time.sleep(1) or listed(fleet, vm)[0] == "unknown", 330, "`unknown`")
state, host, reason = listed(fleet, vm)
runs_on(fleet, vm) == ["b"] or give_up(f"it runs on {runs_on(fleet, vm)}")
verdict("`b`" not in reason, f"the guest runs on b, and `vm list` has it {state} on {host}: {reason}")
