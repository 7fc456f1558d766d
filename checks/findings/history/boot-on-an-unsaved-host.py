#!/usr/bin/env python3
"""One network fault cuts the leader off from etcd. It leads for up to 4 s more, and `vm start x` exits with 0. Then x is started again, which must be refused.
`added`: `host add c` has been asked for just before, and the leader chooses c.
`returned`: c is back from a rollout's patch just then, and is on the leader's side of the cut.
`unlisted`: c is only on the leader's side of the cut. Then the second boot is refused, but x must be listed too.
`control`: as `added`, but c was added before the cut."""
import sys
import threading

sys.dont_write_bytecode = True
from common import *

how = "control" if CONTROL else next((w for w in ("returned", "unlisted") if w in sys.argv), "added")
fleet = Fleet(isolate(), "abc", 64, etcd=True)
a, b, c = fleet.hosts.values()
start = lambda: fleet.decant("vm", "start", "x", "--memory", "8MiB", "--vmm", "outsider", "--settings", '{"rate":20,"threads":1}')
add = lambda: fleet.decant("host", "add", "c", f"{c.ip}:7401")
checking, go = threading.Event(), threading.Event()
how == "returned" and use_hooks(fleet, ["check"], lambda *_: (checking.set(), go.wait(), 0)[-1])
boot(fleet, "a", 8), boot(fleet, "b", 8)
if how == "returned":
    must(fleet, "rollout", "start", "c", "--no-wait")
    until(lambda: must(fleet, "rollout", "status")["hosts"][0]["stage"] == "patching", 20, "handover")
    reboot(c), must(fleet, "rollout", "done", "c"), checking.wait(30) or give_up("no check")
elif how != "unlisted":
    must(fleet, "host", "remove", "c"), how == "control" and add()
leader = faults.leader(fleet) or give_up("no leader")
others = [n for n in fleet.controllers if n != leader]
parted = faults.apart([c], others) * (how in ("returned", "unlisted"))
fleet.rules("cut", faults.apart([leader], fleet.etcds) + parted)
adding = spawn(add if how == "added" else go.set)
time.sleep(1)
first = start()
first.rc == 0 and first.answer["host"] == "c" or first.rc in (3, 4) or give_up(f"the first boot: {first.rc} {first.answer} {first.err}")
adding.join(), until(lambda: faults.leader(fleet) in others, 40, "new leader")
fleet.rules("cut", parted or None), time.sleep(2)
seen, second = listed(fleet, "x")[:2], start()
time.sleep(3)
running = runs_on(fleet, "x")
verdict(len(running) > 1 or first.rc == 0 and seen[0] is None, f"{how}: `vm start x` gives {first.rc}. The next leader lists x as {seen}. A second `vm start x` gives {second.rc}, and x runs on {running}")
