#!/usr/bin/env python3
"""A move with `--bandwidth 40mbit` loses its bulk and urgent connections, and no new one can be made. Its control connection goes on.
With `host` the limit is the agent's `bandwidth`. control: no connection is harmed."""
import sys
import time

from moves import CONTROL, migrate, say, sent, show, verdict
from trial import IDLE, Fleet, boot, isolate, now, until

is_host = "host" in sys.argv
fleet = Fleet(isolate(), "ab", rate="1gbit", extra={"a": 'bandwidth = "40mbit"'} if is_host else {})
vm = boot(fleet, "a", 512, IDLE)
time.sleep(1)
id = migrate(fleet, vm, "b", *["--bandwidth", "40mbit"] * (not is_host))
m = until(lambda: (m := show(fleet, id))["phase"] == "active" and m["channels"].get("control") and m, 20, "precopy")
time.sleep(2)
if not CONTROL:
    port, ip = m["channels"]["control"].split(":")[1], fleet.hosts["a"].ip
    fleet.rules("fault", [f"ip saddr {ip} tcp dport 7402 tcp sport != {port} drop", f"ip daddr {ip} tcp sport 7402 tcp dport != {port} drop"])
rates = []
for _ in range(10):
    before, began = sent("a"), now()
    time.sleep(1)
    if (m := show(fleet, id))["phase"] != "active":
        break
    rates.append(round((sent("a") - before) * 8 / 1e6 / (now() - began)))
say("Mbit/s in each second of precopy:", rates, "| then:", m["phase"])
verdict(fleet, max(rates) > 60, f"precopy sent up to {max(rates)} Mbit/s under a limit of 40")
