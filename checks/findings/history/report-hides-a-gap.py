#!/usr/bin/env python3
"""A VM goes a -> b -> c, and a and b are drained and rebooted. The store is put back to a copy from before. The controller knows that.
With `control` it restarts on its true store."""
import subprocess
import sys

sys.dont_write_bytecode = True
from common import *

fleet = Fleet(isolate(), "abc", 128)
a, b, c, controller = *fleet.hosts.values(), fleet.controllers[0]
data, copy = controller.disk / "data", controller.disk / "copy"
vm = boot(fleet, "a", 8)
new_leader(fleet, lambda: sh("cp", "-a", data, copy)), heard(fleet, "abc")
must(fleet, "vm", "migrate", vm, "--to", "b"), must(fleet, "vm", "migrate", vm, "--to", "c")
for host in a, b:
    must(fleet, "host", "drain", host.name), reboot(host)
new_leader(fleet, lambda: CONTROL or (shutil.rmtree(data), copy.rename(data)))
time.sleep(3), heard(fleet, "abc"), time.sleep(2)
report = must(fleet, "report", "--since", "1h")
print(subprocess.run([w for w in fleet.client() if w != "--json"] + ["report", "--since", "1h"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False).stdout)
noticed = "host confirm" in fleet.decant("vm", "start", "x", "--memory", "8MiB", "--vmm", "outsider").err
count, gap = report["totals"]["completed"], report.get("dropped_until_ms")
verdict(count < 2 and not gap, f"the report has {count} of 2 moves, and `dropped_until_ms` is {gap}; the old store was noticed: {noticed}")
