#!/usr/bin/env python3
"""downtime-by-two-clocks.py SECONDS: the destination's clock is so far behind. A cut holds up the commit for over 3 s, and the source's
agent restarts meanwhile, so it measures nothing. The move's downtime must be marked as a bound, and be no shorter than the guest's pause."""
import os
import signal
import sys
import time
from types import SimpleNamespace

sys.dont_write_bytecode = True
from common import Fleet, boot, faults, isolate, must, until, verdict

CUT_S = 3

fleet = Fleet(isolate(), "ab")
source, destination = fleet.hosts.values()
destination.skew(-int(sys.argv[1]))


def has_unread_request() -> bool:
    return any(int(line.split()[2]) for line in destination.inside("ss", "-Hx").splitlines())


def cut_before_commit(guest: SimpleNamespace, step: str) -> None:
    """The destination's VMM stands still while the device state travels, and until the cut is made."""
    arriving = fleet.copies(guest.vm)[-1].pid
    if step == "pause":
        os.kill(arriving, signal.SIGSTOP)
    elif step == "save":
        fleet.on_step = lambda *_: None
        until(has_unread_request, 10, "device state")
        fleet.rules("cut", faults.apart([source], [destination], both=False))
        os.kill(arriving, signal.SIGCONT)


def shown() -> dict:
    time.sleep(0.1)
    return must(fleet, "migration", "show", vm)


def commits_into_a_cut() -> bool:
    """A cut that comes too early fails the move, and the guest stays."""
    fleet.rules("cut", None)
    fleet.on_step = cut_before_commit
    until(lambda: not fleet.decant("vm", "migrate", vm, "--to", "b", "--no-wait").rc, 60, "move")
    until(lambda: any(mark["milestone"] in ("committed", "ended") for mark in shown()["timeline"]), 60, "commit")
    return not shown()["failure"]


vm = boot(fleet, "a")
until(commits_into_a_cut, 300, "commit")
with source.hands:
    source.kill()
    source.start()
time.sleep(CUT_S)
fleet.rules("cut", None)
until(lambda: shown()["phase"] == "completed", 60, "end of the move")
old, *_, new = fleet.copies(vm)
stood, said = new.steps["resume"] - old.steps["pause"], shown()["stats"]["downtime_us"] / 1e6
verdict(said < stood - 0.1 or not shown()["stats"].get("is_downtime_bound"), f"a downtime of {said:.2f} s is reported for a pause of {stood:.2f} s")
