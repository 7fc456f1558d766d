#!/usr/bin/env python3
"""In postcopy the destination's agent is down for longer than the postcopy timeout, so the source holds its copy. That agent returns, and pages flow again.
Then the source's agent gets one SIGTERM, as at a shutdown. It should finish the committed move before it exits. Once it has exited, its host reboots.
With `cut` no agent goes down, and the two hosts are cut off from each other for as long. With `during` the SIGTERM comes before the fault ends.
control: the fault ends within the timeout."""
import signal
import sys
import time

from moves import CONTROL, ended, say, sent, show, verdict
from trial import Fleet, in_postcopy, isolate, now, until

fleet = Fleet(isolate(), "ab", rate="100mbit")
move = in_postcopy(fleet, "a", "b", 3, mib=256)
a, b = move.source, move.destination
a.hands.acquire(), b.hands.acquire()
fleet.rules("cut", [f"ip saddr {x.ip} ip daddr {y.ip} drop" for x, y in ((a, b), (b, a))]) if "cut" in sys.argv else b.kill()
time.sleep(1 if CONTROL else 11)
if "during" in sys.argv:
    until(lambda: CONTROL or "stage=Held" in (fleet.records / "a.log").read_text(), 60, "held copy")
    a.signal(signal.SIGTERM)
    time.sleep(2)
    a.exit() is None or verdict(fleet, True, "the source's agent exited on one SIGTERM while a running guest waited for it")
fleet.rules("cut", None) if "cut" in sys.argv else b.start()
before = sent("a")
until(lambda: sent("a") > before + (20 << 20), 30, "pages after the restart")
m = show(fleet, move.id)
say("before SIGTERM:", m["phase"], m["failure"], [(it["host"], it["state"]) for it in fleet.decant("vm", "list").answer])
"during" in sys.argv or a.signal(signal.SIGTERM)
began = now()
until(lambda: a.exit() is not None, 90, "exit")
say(f"the agent exited with {a.exit()} after {now() - began:.1f} s, with {sent('a') >> 20} MiB sent of 256")
a.power_off(), a.power_on()
time.sleep(8)
m = ended(fleet, move.id, 30) or show(fleet, move.id)
say("after the reboot:", m["phase"], m["failure"], [(it["host"], it["state"]) for it in fleet.decant("vm", "list").answer])
verdict(fleet, not move.guest.alive, "the guest is alive" if move.guest.alive else "the source's agent exited on one SIGTERM while a running guest fetched from it, and the orderly reboot lost the VM")
