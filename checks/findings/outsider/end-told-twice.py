#!/usr/bin/env python3
"""The destination is cut off as it loads the guest: the move stays, and gives its event. The controller then restarts, and hears first from the destination,
which still waits for a commit. With `control` that has given up by then. About 10 s."""
import signal
from trial import *

fleet = Fleet(isolate(), "ab")
a, b, controller = *fleet.hosts.values(), fleet.controllers[0]
vm = boot(fleet, "a", 8)


def cut_before_the_load(guest, step):
    if step == "before-pause":
        os.kill(b.guests()[0].pid, signal.SIGSTOP)
    if step == "save":
        time.sleep(0.3), fleet.rules("cut", faults.apart([b], [a, controller])), os.kill(b.guests()[0].pid, signal.SIGCONT)


fleet.on_step = cut_before_the_load
move = fleet.decant("vm", "migrate", vm, "--to", "b").answer
move["failure"] and move["failure"]["vm_outcome"] == "stayed" or give_up(f"it did not stay: {move['failure']}")
ends = lambda: sum(e["event"] == "migration" and e["migration"] == move["id"] and e["phase"] in ENDED for e in fleet.decant("events").answer or [])
first = until(ends, 10, "event")
if "control" in sys.argv:
    until(lambda: not b.guests(), 30, "end of the destination's copy")
with controller.hands:
    controller.kill(), fleet.rules("cut", faults.apart([a], [b])), fleet.rules("late", faults.apart([a], [controller])), controller.start()
time.sleep(0.5), fleet.rules("late", None)
until(lambda: [h["reachable"] for h in fleet.decant("host", "list").answer or []] == [True, True], 20, "word from both hosts")
time.sleep(2)
second = ends()
verdict(fleet, first + second != 1, f"the move's end gave {first} event before the restart, and {second} after it")
