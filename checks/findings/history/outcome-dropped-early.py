#!/usr/bin/env python3
"""An outcome is kept for 1,000 moves after the last agent has forgotten it. A VM goes a -> b, and other hosts then make 1,005 moves and reboot.
Then a and b reboot, the controller restarts, and ten more moves are made and forgotten. `control`: the controller does not restart."""
import sys

sys.dont_write_bytecode = True
from common import *

fleet = Fleet(isolate(), "abcdefgh", 32)
IDLE = {"rate": 0, "threads": 0, "lazy": 600, "burst": 0}


def shuttle(pair, count):
    """Returns the last move. Then its VM is destroyed."""
    vm = boot(fleet, pair[0], 2, IDLE)
    last = [must(fleet, "vm", "migrate", vm, "--to", pair[(i + 1) % 2], "--streams", 1) for i in range(count)][-1]
    must(fleet, "vm", "destroy", vm)
    return last["id"]


def forget(names):
    [reboot(fleet.hosts[name]) for name in names], time.sleep(4), heard(fleet, fleet.hosts)


id = shuttle("ab", 1)
[t.join() for t in [spawn(shuttle, pair, 335) for pair in ("cd", "ef", "gh")]]
forget("cdefgh"), must(fleet, "migration", "show", id), forget("ab")
CONTROL or (new_leader(fleet), heard(fleet, fleet.hosts))
must(fleet, "migration", "show", id), shuttle("cd", 10), forget("cd")
call = fleet.decant("migration", "show", id)
verdict(call.rc, f"ten moves after its hosts forgot it, `migration show` of the first move gives {call.rc} {call.err.strip()}")
