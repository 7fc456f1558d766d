"""What the scripts beside this share: pairs of hosts from ../../outsider, and one move that is sent into postcopy at once."""
import itertools, json, os, random, sys, time
from pathlib import Path
from types import SimpleNamespace
sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "outsider"))
import faults
from fleet import ENDED, Fleet, give_up, isolate, now, spawn

IDLE = {"rate": 0, "threads": 0, "lazy": 600}  # it touches no page
QUIET = {"rate": 50, "threads": 1, "lazy": 600}  # 500 operations a second
numbers = itertools.count()


def until(condition, seconds, what):
    deadline = now() + seconds
    while not (result := condition()):
        if now() > deadline:
            give_up(f"no {what} in {seconds} s")
        time.sleep(0.01)
    return result


def boot(fleet, host, mib=64, settings=QUIET):
    vm = f"vm{next(numbers)}"
    if (call := fleet.decant("vm", "start", vm, "--memory", f"{mib}MiB", "--vmm", "outsider", "--host", host, "--settings", json.dumps({"fill": 100, **settings}))).rc:
        give_up(call.err)
    time.sleep(1)  # it fills its memory
    return vm


def in_postcopy(fleet, source, destination, timeout, streams=16, mib=64, settings=QUIET):
    """Returns a moment after the guest has resumed on the destination, with most of its pages missing."""
    vm = boot(fleet, source, mib, settings)
    call = fleet.decant("vm", "migrate", vm, "--to", destination, *["--postcopy-timeout", f"{timeout}s"] * (timeout is not None), "--streams", streams, "--bandwidth", "10mbit", "--no-wait")  # lifted at the pause
    if call.rc:
        give_up(call.err)
    until(lambda: fleet.decant("migration", "show", vm).answer["phase"] == "active", 30, "precopy")
    until(lambda: fleet.decant("migration", "postcopy", vm).rc == 0, 10, "postcopy")
    until(lambda: any(g.move and "resume" in g.steps for g in fleet.copies(vm)), 20, "resume")
    time.sleep(0.3)
    return SimpleNamespace(vm=vm, id=call.answer["id"], guest=fleet.copies(vm)[-1], source=fleet.hosts[source], destination=fleet.hosts[destination], began=now())


def outcome(fleet, move, seconds=120):
    """`completed`, `stayed` or `lost`, and the move's last account. Then the VM is destroyed."""
    def ended():
        time.sleep(0.1)
        m = fleet.decant("migration", "show", move.id, record=False).answer
        return m and m["phase"] in ENDED and (m["failure"] or {}).get("vm_outcome") != "in-doubt" and m
    m = until(ended, seconds, "end of the move")
    move.took = now() - move.began
    fleet.decant("vm", "destroy", move.vm)
    return m["failure"]["vm_outcome"] if m["failure"] else m["phase"], m


def on_pairs(fleet, trial, cases):
    """Runs trial(source, destination, *case) for each case, one at a time on each pair of hosts, and returns the results."""
    hosts, cases, results = list(fleet.hosts), list(cases), []

    def work(pair):
        while cases:
            results.append(trial(*pair, *cases.pop(0)))
    [thread.join() for thread in [spawn(work, pair) for pair in zip(hosts[::2], hosts[1::2])]]
    return results


def verdict(fleet, broken, text):
    if "RECORDS" in os.environ:
        fleet.keep(os.environ["RECORDS"])
    print(f"{'BUG' if broken else 'ok'}: {text} (load {os.getloadavg()[0]:.0f})", flush=True)
    os._exit(int(bool(broken)))
