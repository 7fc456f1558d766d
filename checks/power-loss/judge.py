"""Judges a whole record: what the guests found, why each of them ended, and what the operators were told."""

import json
import math
from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any

from stores import STORES, Boot, Line, boots_of, judge_guest, parse

Event = dict[str, Any]
# How far a time in the record may be off: the clocks' error, a poll, and a busy machine's delay.
SLACK_S = 1.5
# The longest that a move lingers at a point.
HOLD_S = 6
FINAL = ("completed", "stayed", "lost")
ON_DESTINATION = ("BeforeCommit", "BeforeResume")


@dataclass
class Cut:
    host: str
    # Its last sign of life, and its next boot.
    at: float
    back: float
    # The point at which it held each domain's move.
    held: dict[str, str]


@dataclass
class Move:
    id: str
    vm: str
    source: str
    destination: str
    engine: str
    # It began after `start`. By `end` an operator had been told its first outcome.
    start: float
    end: float = math.inf
    outcomes: list[str] = field(default_factory=list)

    @property
    def outcome(self) -> str:
        return self.outcomes[-1] if self.outcomes else "open"

    def covers(self, at: float) -> bool:
        return self.start - SLACK_S <= at <= self.end + SLACK_S

    def is_hop(self, last: Line, first: Line) -> bool:
        return (last.host, first.host) == (self.source, self.destination) and self.covers(last.at)


def read(directory: Path) -> tuple[list[Event], dict[str, list[Line]]]:
    """Gives all events in their order, a host's with its name, and each domain's lines."""
    events: list[Event] = []
    lines: dict[str, list[Line]] = defaultdict(list)
    for file in directory.rglob("events.jsonl"):
        own = [json.loads(it) for it in file.read_text().splitlines()]
        host = next((it["host"] for it in own if it["event"] == "boot"), "")
        events += [it | {"on": host} for it in own]
        for log in file.parent.glob("agent.log"):
            events += [{"event": "seed", "at": 0, "on": host}] * log.read_bytes().count(b"a copy starts from a seed")
        for console in file.parent.glob("consoles/*.console"):
            marks = [(it["size"], it["at"]) for it in own if it["event"] == "printed" and it["vm"] == console.stem]
            for line in parse(console.read_bytes()):
                if (index := bisect_left(marks, (line.end, 0))) < len(marks):
                    lines[console.stem].append(line._replace(host=host, at=marks[index][1]))
    return sorted(events, key=lambda it: it["at"]), lines


class Judge:
    def __init__(self, events: list[Event], lines: dict[str, list[Line]]) -> None:
        self.all, self.wrong = events, defaultdict[str, list[str]](list)
        self.cuts, self.moves = self.find_cuts(), self.find_moves()
        synced = {it["boot"]: it["value"] for it in self.events("synced")}
        self.boots = {vm: boots_of(lines.get(vm, []), synced) for vm in self.events("boot")[0]["domains"]}
        self.endings: Counter[str] = Counter()

    def events(self, kind: str) -> list[Event]:
        return [it for it in self.all if it["event"] == kind]

    def find_cuts(self) -> list[Cut]:
        cuts: list[Cut] = []
        alive: dict[str, float] = {}
        held: dict[str, dict[str, str]] = defaultdict(dict)
        for event in self.all:
            host = event["on"]
            match event["event"]:
                case "alive":
                    alive[host] = event["at"]
                case "reboot":
                    del alive[host]
                case "held":
                    held[host][event["vm"]] = event["point"]
                case "released":
                    del held[host][event["vm"]]
                case "boot":
                    points = held.pop(host, {})
                    if host in alive:
                        cuts.append(Cut(host, alive.pop(host), event["at"], points))
        return cuts

    def find_moves(self) -> list[Move]:
        moves: dict[str, Move] = {}
        for it in self.events("move"):
            move = moves.setdefault(it["id"], Move(it["id"], it["vm"], it["source"], it["destination"], it["engine"], it["absent"]))
            move.engine = it["engine"]
            outcome = "completed" if it["phase"] == "completed" else it["failure"]["vm_outcome"] if it["failure"] else "open"
            if outcome != move.outcome:
                move.outcomes.append(outcome)
                move.end = min(move.end, it["at"])
        return list(moves.values())

    def was_cut(self, host: str, start: float, end: float) -> bool:
        return any(it.host == host and start - SLACK_S <= it.at <= end + SLACK_S for it in self.cuts)

    def excuse(self, vm: str, last: Line, next_boot: float) -> str:
        """Why a guest may have ended after that line."""
        if self.was_cut(last.host, last.at, next_boot):
            return "its own host lost power"
        for move in (it for it in self.moves if it.vm == vm and it.covers(last.at) and it.outcome != "stayed"):
            if last.host == move.source and self.was_cut(move.destination, last.at, next_boot):
                return "its destination lost power in the handover"
            if move.outcome != "completed" and self.was_cut(move.source, move.start, move.end):
                return "its source lost power in postcopy"
        return ""

    def judge_lives(self, vm: str, boots: list[Boot], end: float) -> None:
        for boot, following in pairwise(boots):
            last = boot.lines[-1]
            if excuse := self.excuse(vm, last, following.lines[0].at):
                self.endings[excuse] += 1
            else:
                self.wrong[vm].append(f"it ended on {last.host} at {last.at:.1f}, and no host that it needed lost power")
        if not boots or boots[-1].lines[-1].at < end - 5:
            self.wrong[vm].append("it does not run at the end")

    def judge_moves(self, vm: str, boots: list[Boot]) -> None:
        moves, hops = [it for it in self.moves if it.vm == vm], [hop for boot in boots for hop in boot.hops()]
        for last, first in hops:
            if not any(it.is_hop(last, first) and it.outcome != "stayed" for it in moves):
                self.wrong[vm].append(f"it went from {last.host} to {first.host} at {last.at:.1f}, and no move says so")
        for move in moves:
            has_ended = any(move.covers(boot.lines[-1].at) for boot in boots)
            if any(it in FINAL for it in move.outcomes[:-1]):
                self.wrong[vm].append(f"{move.id} was {', then '.join(move.outcomes)}")
            elif move.outcome == "open":
                self.wrong[vm].append(f"{move.id} has not ended")
            elif move.outcome == "completed" and not has_ended and not any(move.is_hop(*it) for it in hops):
                self.wrong[vm].append(f"{move.id} is completed, and the guest did not go from {move.source} to {move.destination}")
            elif move.outcome == "lost" and not has_ended:
                self.wrong[vm].append(f"{move.id} has lost the VM, and the guest ran on")

    def judge_claims(self, vm: str, boots: list[Boot]) -> None:
        for claim in (it for it in self.events("vm") if it["vm"] == vm and it["state"] == "failed"):
            # A guest that has only just been started again is not the one that was meant.
            if any(boot.lines[0].at < claim["asked"] - 10 and boot.lines[-1].at > claim["at"] + SLACK_S for boot in boots):
                self.wrong[vm].append(f"it was called failed at {claim['at']:.1f}, and ran on")
        for host, start, end in self.drained():
            if line := next((it for boot in boots for it in boot.lines if it.host == host and start + SLACK_S < it.at < end), None):
                self.wrong[vm].append(f"it ran on {host} at {line.at:.1f}, which was drained")

    def drained(self) -> list[tuple[str, float, float]]:
        """From each `drained` until the host's uncordon, or its loss of power."""
        orders, spans = self.events("order"), []
        for it in orders:
            if it["words"].startswith("host drain") and "--prepare" not in it["words"] and not it["code"]:
                host = it["words"].split()[2]
                ends = [other["asked"] for other in orders if other["words"] == f"host uncordon {host}"] + [cut.at for cut in self.cuts if cut.host == host]
                spans.append((host, it["at"], min((at for at in ends if at > it["at"] - SLACK_S), default=math.inf)))
        return spans

    def strikes(self) -> Counter[str]:
        """The moves that a cut met, by its side and by the point at which either host held the move."""
        tally: Counter[str] = Counter()
        holds = [it for it in self.all if it["event"] in ("held", "released", "boot")]
        for cut in self.cuts:
            for move in (it for it in self.moves if cut.host in (it.source, it.destination) and it.start < cut.at < it.end + HOLD_S):
                peer = move.destination if cut.host == move.source else move.source
                latest = [it for it in holds if it["on"] == peer and it.get("vm", move.vm) == move.vm and it["at"] < cut.at][-1]
                held = {cut.host: cut.held.get(move.vm), peer: latest["point"] if latest["event"] == "held" else None}
                points = [it for host, it in held.items() if it and (it in ON_DESTINATION) == (host == move.destination)]
                # Only the source's clearing up comes after the outcome.
                if cut.at > move.end and (points != ["BeforeConfirm"] or move.outcome != "completed"):
                    continue
                tally[f"{'source' if peer == move.destination else 'destination'}, {points[-1] if points else 'not held'}"] += 1
        return tally

    def report(self) -> dict[str, Any]:
        end = self.events("end")[-1]["at"] if self.events("end") else math.inf
        for vm, boots in self.boots.items():
            self.wrong[vm] += judge_guest(boots, SLACK_S)
            self.judge_lives(vm, boots, end)
            self.judge_moves(vm, boots)
            self.judge_claims(vm, boots)
        self.wrong["the rig"] += [f"{it['what']} has died on {it['on']} at {it['at']:.1f}" for it in self.events("died") if it["at"] < end]
        self.wrong["the rig"] += ["no host lost power, or no move completed"] * (not self.cuts or all(it.outcome != "completed" for it in self.moves))
        lines = [line for boots in self.boots.values() for boot in boots for line in boot.lines]
        controllers = Counter(it["address"] for it in self.events("controller"))
        tallies = {
            "moves": Counter(f"{it.engine}, {it.outcome}" for it in self.moves),
            "moves_struck": self.strikes(),
            "writes": Counter(STORES[it.store] for it in lines if it.kind == "w"),
            "guests_ended": self.endings,
            "taken_in_with_state": Counter(it["state"] for it in self.events("taken in")),
            "starts": Counter("refused" if it["code"] else "started" for it in self.events("start")),
            "rollouts_hosts": Counter(host["stage"] for it in self.events("rollout") if it["status"] for host in it["status"]["hosts"]),
        }
        return {
            "wrong": {vm: found[:5] + [f"and {len(found) - 5} more"] * (len(found) > 5) for vm, found in self.wrong.items() if found},
            "host_cuts": len(self.cuts),
            "controller_cuts": controllers.total() - len(controllers),
            "reboots": len(self.events("reboot")),
            "drains": len(self.drained()),
            "copies_from_seeds": len(self.events("seed")),
            "cells_read_at_boots": sum(it.kind == "r" for it in lines),
            **{name: dict(sorted(tally.items())) for name, tally in tallies.items()},
        }
