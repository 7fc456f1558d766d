#!/usr/bin/env python3
"""One fault in postcopy for each pair of hosts. Silence must only pause the move, and say so. Evidence must end it.

With no argument, faults of 18 s meet a postcopy timeout of 5 s: about 50 s.
With `long`, faults of five minutes meet the default timeout: about 11 minutes, since a dead source is waited for for ten."""
import sys
import time
from collections.abc import Callable

from trial import Fleet, faults, in_postcopy, isolate, now, on_pairs, outcome, verdict

IS_LONG = sys.argv[1:] == ["long"]
TIMEOUT_S, FAULT_S = (600, 300) if IS_LONG else (5, 18)
KILLING_S = 11  # past the timeout, 6 s for a source that is on its way back, and the rest for a busy machine
SURVIVED = ["the path is cut", "the path drops large packets", "the source's agent is down", "the destination is cut off"]
SURVIVED += ["the source is cut off"] * IS_LONG
FATAL = ["the source reboots", "the source is removed", "the source dies for good"]

fleet = Fleet(isolate(), "abcdefghijklmnop"[: 2 * len(SURVIVED + FATAL)], rate="50mbit")


def trial(source: str, destination: str, fault: str) -> bool:
    """Says whether all went as promised."""
    # Evidence must not wait for the timeout, so those moves have the default.
    has_default = IS_LONG or fault in FATAL[:2]
    move = in_postcopy(fleet, source, destination, None if has_default else TIMEOUT_S, mib=32)

    def block(rules: list[str] | None) -> Callable[[], object]:
        return lambda: fleet.rules(move.id, rules)

    def cut_off(ip: str) -> Callable[[], object]:
        return block([f"ip {end} {ip} drop" for end in ("saddr", "daddr")])

    def reboot() -> None:
        move.source.power_off()
        move.source.power_on()

    def remove() -> None:
        move.source.power_off()
        deadline = now() + 30
        while fleet.decant("host", "remove", source).rc and now() < deadline:
            time.sleep(0.5)

    strike = {
        "the path is cut": block(faults.apart([move.source], [move.destination])),
        "the path drops large packets": block(faults.apart([move.source], [move.destination], "meta length > 1500")),
        "the source's agent is down": move.source.kill,
        "the destination is cut off": cut_off(move.destination.ip),
        "the source is cut off": cut_off(move.source.ip),
        "the source reboots": reboot,
        "the source is removed": remove,
        "the source dies for good": move.source.power_off,
    }[fault]
    with move.source.hands:
        strike()
        began, is_shown = now(), False
        limit_s = FAULT_S if fault in SURVIVED else TIMEOUT_S + KILLING_S if fault == FATAL[2] else KILLING_S
        while move.guest.alive and now() < began + limit_s:
            shown = fleet.decant("migration", "show", move.id, record=False).answer or {}
            is_shown |= now() < began + 10 and shown.get("phase") == "postcopy-paused" and bool(shown["stalled_s"])
            time.sleep(0.2)
        waited_s, is_alive = now() - began, move.guest.alive
        block(None)()
        if fault == "the source's agent is down":
            move.source.start()
        if is_alive and fault in FATAL:
            print(f"{fault}: the guest still waits after {waited_s:.0f} s\n", end="")
            return False
        listed = fleet.decant("vm", "list").answer
        word, account = outcome(fleet, move)
    cause = f" ({account['failure']['message']})" if account["failure"] else ""
    print(f"{fault}: {word} after a wait of {waited_s:.0f} s{cause}{'' if is_shown else '; no stall was shown'}\n", end="")
    if fault in SURVIVED:
        return word == "completed" and is_shown
    was_waited_for = fault != FATAL[2] or (waited_s > TIMEOUT_S and is_shown)
    return word == "lost" and was_waited_for and not any(vm["spec"]["name"] == move.vm and vm["state"] == "running" for vm in listed)


results = on_pairs(fleet, trial, [(fault,) for fault in SURVIVED + FATAL])
wrong = len(SURVIVED + FATAL) - sum(results)
verdict(fleet, wrong, f"{wrong} of {len(SURVIVED + FATAL)} postcopies were ended by silence, or not ended by evidence")
