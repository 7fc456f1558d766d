#!/usr/bin/env python3
"""`events --follow` runs. The controller's clock is 30 minutes ahead, and is right again after its machine's reboot. Then a VM moves three times.
`control`: the same reboot, with a clock that was right."""
import json
import subprocess
import sys

sys.dont_write_bytecode = True
from common import *

fleet = Fleet(isolate(), "ab", 128)
node, file = fleet.controllers[0], fleet.work / "events"
node.skew(0 if CONTROL else 1800)
follower = subprocess.Popen(fleet.client() + ["events", "--follow"], stdout=file.open("w"), stderr=subprocess.DEVNULL)
vm = boot(fleet, "a", 8)
move = lambda hosts: [must(fleet, "vm", "migrate", vm, "--to", host)["id"] for host in hosts]
ends = lambda events: [e["migration"] for e in events if e["event"] == "migration" and e["phase"] in ENDED]
followed = lambda: ends(map(json.loads, file.read_text().splitlines()))
before = move("bababa")
until(lambda: followed() == before, 10, "events of the first moves")
new_leader(fleet, lambda: node.skew(0)), heard(fleet, "ab"), time.sleep(8)
after = move("bab")
time.sleep(5)
kept = ends(must(fleet, "events"))
follower.poll() is None and set(after) <= set(kept) or give_up(f"the follower has ended, or the controller has only {kept}")
got = [followed().count(id) for id in after]
verdict(got != [1, 1, 1], f"the ends of three moves after the reboot gave {got} events in `events --follow`; plain `events` has all three")
