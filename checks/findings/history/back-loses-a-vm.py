#!/usr/bin/env python3
"""usage: [control]. `rebalance back` is moving a VM from b to a, when its VMM on a dies in postcopy. In the control it lives."""
import os
import sys

sys.dont_write_bytecode = True
import common as t

fleet = t.Fleet(t.isolate(), "ab", 128, etcd=t.ETCD)
a, b = fleet.hosts.values()
vm = t.boot(fleet, "a", 24)
t.must(fleet, "host", "drain", "a"), t.must(fleet, "host", "uncordon", "a"), b.cap("20mbit")
calls = []
waiting = t.spawn(lambda: calls.append(fleet.decant("rebalance", "back", "--to", "a", "--timeout", "60s")))
t.until(lambda: t.must(fleet, "migration", "show", vm)["phase"] == "active", 30, "precopy")
t.until(lambda: fleet.decant("migration", "postcopy", vm).rc == 0, 10, "postcopy")
t.until(lambda: t.must(fleet, "migration", "show", vm)["phase"] == "postcopy-active", 30, "postcopy")
t.CONTROL or os.kill(fleet.copies(vm)[-1].pid, 9)
waiting.join()
call, places = calls[0], t.runs_on(fleet, vm)
end = t.outcome(t.must(fleet, "migration", "show", vm))
t.verdict(call.rc == 0 and places != ["a"], f"the rebalance's own move is `{end}`, and the VM runs on {places}; the command exits with {call.rc}: {call.answer}")
