#!/usr/bin/env -S python3 -B
"""A VM is drained off its host, and the controller's clock is put back by an hour: `before` the drain, or `during` it.
The host's report must have just that move, and `rebalance back` must undo it. About 5 s."""

import sys

from trial import IDLE, Fleet, boot, give_up, isolate, until, verdict

fleet = Fleet(isolate(), "ab")


def must(*words: str) -> dict:
    def attempt():
        call = fleet.decant(*words)
        return call.rc == 0 and call

    return until(attempt, 60, " ".join(words)).answer


def put_clock_back(moment: str) -> None:
    if sys.argv[1] == moment:
        fleet.controllers[0].skew(-3600)


if sys.argv[1:] not in (["before"], ["during"]):
    give_up("say `before` or `during`")
vm = boot(fleet, "a", 16, IDLE)
must("vm", "migrate", vm, "--to", "b"), must("vm", "migrate", vm, "--to", "a")
put_clock_back("before")
must("host", "cordon", "b")
fleet.decant("host", "drain", "a", "--no-wait")
put_clock_back("during")
must("host", "uncordon", "b"), must("host", "drain", "a"), must("host", "uncordon", "a")
moves = must("report", "--host", "a")["moves"]
back = fleet.decant("rebalance", "back", "--to", "a")
home = fleet.copies(vm)[-1].host
text = f"the drain's report has {len(moves)} moves; `rebalance back` exits with {back.rc}, and the VM is on {home}"
verdict(fleet, (len(moves), back.rc, home) != (1, 0, "a"), text)
