#!/usr/bin/env python3
"""A VM goes a -> b. Its next move fails to start, since c's `state_dir` is full. The controller restarts. `migration show VM` must still mean the move that failed.
`control`: the controller does not restart."""
import sys

sys.dont_write_bytecode = True
from common import *

fleet = Fleet(isolate(), "abc", 64, etcd=ETCD)
vm = boot(fleet, "a", 8)
must(fleet, "vm", "migrate", vm, "--to", "b")
mended = faults.play(faults.full(fleet, fleet.hosts["c"], None), 2)
fleet.decant("vm", "migrate", vm, "--to", "c").rc == 1 or give_up("the second move did not fail")
mended.join()
CONTROL or (new_leader(fleet), heard(fleet, "abc"))
shown, watched = must(fleet, "migration", "show", vm), fleet.decant("migration", "watch", vm)
order = [m["destination"] for m in must(fleet, "migration", "list")]
verdict(shown["destination"] != "c", f"`migration show VM` gives the move to {shown['destination']}, {outcome(shown)}; `migration watch VM` exits with {watched.rc}; the list's order is {order}")
