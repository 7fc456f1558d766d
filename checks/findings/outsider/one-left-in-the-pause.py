#!/usr/bin/env python3
"""Once the device state has crossed, all connections but one bulk stream, and new ones, pass only small packets. One load in three touches pages that have yet to come.
Each move must finish on that stream. With `control` the spared connection is the control one. It depends on chance. About 40 s."""
import signal
from trial import *

fleet = Fleet(isolate(), "abcdef", rate="1gbit")
spared, harms = "control" if "control" in sys.argv else "bulk", {}


def narrow(guest, step):
    incoming = fleet.copies(guest.vm)[-1]
    if step == "before-pause":  # so that the load follows the fault
        os.kill(incoming.pid, signal.SIGSTOP)
    if step == "save":
        harms[guest.vm] = faults.play(faults.flow(fleet, incoming.move, random.Random(0), f"all but one {spared}", "drop large packets", no_new=False, wide=True), 0)
        time.sleep(0.3), os.kill(incoming.pid, signal.SIGCONT)  # a load that takes a moment


def trial(source, destination):
    vm = boot(fleet, source, 32, {"rate": 5000, "threads": 2, "lazy": 600})
    call = fleet.decant("vm", "migrate", vm, "--to", destination, "--streams", 16, "--bandwidth", "10mbit", "--no-wait")
    call.rc == 0 or give_up(call.err)
    until(lambda: len(fleet.decant("migration", "show", vm).answer["stream_addresses"]) >= 16, 30, "streams")
    until(lambda: fleet.decant("migration", "postcopy", vm).rc == 0, 10, "postcopy")
    word, m = outcome(fleet, SimpleNamespace(vm=vm, id=call.answer["id"], began=now()))
    harms[vm].join()
    print(f"{word}: {m['failure']['message']}\n" if m["failure"] else "", end="")
    return word != "completed"


fleet.on_step = narrow
stayed = on_pairs(fleet, trial, [()] * 24)
verdict(fleet, sum(stayed), f"{sum(stayed)} of {len(stayed)} moves failed, though one connection worked")
