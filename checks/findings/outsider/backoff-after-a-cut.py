#!/usr/bin/env python3
"""The agents cannot cap TCP's backoff, as before Linux 6.15. In postcopy the source is cut off for less than the timeout.
Then its open connections to the destination work again, and no others. The move must complete. About a minute.
busy: only those work again on which the destination has something to send."""
import os
import sys
import time
from pathlib import Path

from trial import Fleet, in_postcopy, isolate, outcome, verdict

# With an RTO of a second, every connection tries again some 31 s and 63 s after the cut begins.
TIMEOUT_S, CUT_S = 40, 38
scratch = isolate()
fleet = Fleet(scratch, "ab", rate="50mbit")
library, wrapper = scratch / "old.so", scratch / "old-decant"
fleet.hosts["a"].inside("gcc", "-shared", "-fPIC", "-o", library, Path(__file__).resolve().parents[1] / "core/no-rto-max.c")
wrapper.write_text(f'#!/bin/sh\nLD_PRELOAD={library} exec {fleet.binary} "$@"\n')
os.chmod(wrapper, 0o755)
fleet.binary = wrapper
for host in fleet.hosts.values():
    host.inside("ip", "route", "change", "default", "via", f"{host.net}.1", "rto_min", "1s")
    with host.hands:
        host.kill()
        host.start()
fleet.add_hosts()

move = in_postcopy(fleet, "a", "b", TIMEOUT_S, streams=2, mib=32)
cut = [f"ip {end} {move.source.ip} drop" for end in ("saddr", "daddr")]
fleet.rules("cut", cut)
time.sleep(CUT_S)
sockets = [line.split() for line in move.destination.inside("ss", "-Htn", "state", "established", "sport = 7402").splitlines()]
ports = [peer.split(":")[-1] for _, unsent, _, peer in sockets if int(unsent) or "busy" not in sys.argv]
fleet.rules("cut", [f"tcp {end} {port} accept" for port in ports for end in ("sport", "dport")] + cut)
deadline = time.monotonic() + 120
while move.guest.alive and time.monotonic() < deadline and fleet.decant("migration", "show", move.id).answer["phase"] == "postcopy-paused":
    time.sleep(0.2)
fleet.rules("cut", None)
word, _ = outcome(fleet, move)
verdict(fleet, word != "completed", f"with {len(ports)} connections after a cut within the timeout, the move's outcome is: {word}")
