#!/usr/bin/env python3
"""A leader dies after it has stored a move a -> b, and before any host has heard of it. The next leader does not hear b at first.
`takeover`: the VM goes to c, and the lead changes once more. No host reboots.  `patched`: a is drained and rebooted.
`destination`: b reboots, and the VM runs on where it was.  `control`: the VM goes to c, and nothing else happens."""
import sys

sys.dont_write_bytecode = True
from common import *

how = "control" if CONTROL else next((w for w in ("patched", "destination") if w in sys.argv), "takeover")
fleet = Fleet(isolate(), "abc", 128, etcd=ETCD)
a, b, c = fleet.hosts.values()
vm = boot(fleet, "a", 8)
fleet.rules("cut", faults.apart([b], fleet.controllers))
spawn(fleet.decant, "vm", "migrate", vm, "--to", "b", "--no-wait")
id = until(lambda: fleet.decant("migration", "list").answer, 3, "order")[0]["id"]
new_leader(fleet), heard(fleet, "ac")
if how == "destination":
    reboot(b)
else:
    must(fleet, "host", "drain", "a")
    how == "patched" and reboot(a)
    how == "takeover" and new_leader(fleet)
    heard(fleet, "ac")
fleet.rules("cut", None), heard(fleet, "abc")
time.sleep(15)
any(g.host == "b" for g in fleet.copies(vm)) and give_up("b heard of the move")
told, totals = outcome(must(fleet, "migration", "show", id)), must(fleet, "report", "--since", "1h")
verdict(told != "stayed", f"{how}: a move that never began is `{told}` 15 s after every host is back; the VM is {listed(fleet, vm)[:2]}; "
        f"the report has {totals.get('totals', {}).get('in_doubt')} in doubt")
