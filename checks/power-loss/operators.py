"""The operators: they order moves, drains and rollouts, clear up as the manual says, and record every answer."""

import random
import threading
import time
from typing import Any

from fleet import AGENT_PORT, Answer, Fleet, Record

# For so long a held copy is left to the controller.
PATIENCE_S = 15


class Operators:
    def __init__(self, fleet: Fleet, record: Record) -> None:
        self.fleet, self.record = fleet, record
        self.vms: dict[str, dict[str, Any]] = {}
        self.end = 0.0

    def order(self, words: str, timeout: float = 90) -> Answer:
        asked = time.time()
        answer = self.fleet.decant(words, timeout)
        self.record.add("order", words=words, asked=asked, code=answer.code, said=answer.err[-400:] if answer.code else "")
        return answer

    def insist(self, words: str) -> None:
        for _ in range(60):
            if not self.order(words).code:
                return
            time.sleep(2)
        raise RuntimeError(f"`{words}` keeps failing")

    def watch_moves(self) -> None:
        """`absent` is a time at which the list did not have that entry yet."""
        known: dict[str, Any] = {}
        absent = time.time()
        while True:
            asked = time.time()
            if (moves := self.fleet.decant("migration list").json()) is not None:
                for move in moves:
                    facts = {key: move.get(key) for key in ("id", "vm", "source", "destination", "engine", "phase", "failure")}
                    if known.get(move["id"]) != facts:
                        self.record.add("move", absent=absent, **facts)
                    known[move["id"]] = facts
                absent = asked
            time.sleep(0.3)

    def watch_vms(self) -> None:
        since: dict[str, float] = {}
        while True:
            time.sleep(0.5)
            asked = time.time()
            if (listed := self.fleet.decant("vm list").json()) is None:
                continue
            vms = {it["spec"]["name"]: {key: it.get(key) for key in ("host", "state", "reason")} for it in listed}
            for name, vm in vms.items():
                if self.vms.get(name) != vm:
                    self.record.add("vm", vm=name, asked=asked, **vm)
                    since[name] = asked
                if asked - since[name] > PATIENCE_S and vm["state"] in ("held", "failed"):
                    self.order(f"vm resolve {name} --discard" if vm["state"] == "held" else f"vm destroy {name} --if-failed", 20)
                    since[name] = asked - PATIENCE_S + 3
            self.vms = vms

    def move_about(self, name: str) -> None:
        """Half of the moves go back to the host that the domain came from, where its old disks are."""
        came_from = ""
        while time.time() < self.end:
            time.sleep(random.uniform(0.5, 3))
            if (vm := self.vms.get(name)) and vm["state"] == "running":
                others = [it for it in self.fleet.hosts if it != vm["host"]]
                to = came_from if came_from in others and random.random() < 0.5 else random.choice(others)
                # A long downtime lets a move that is held before its commit wait there.
                manner = f"--postcopy {random.choice(['auto', 'force', 'force', 'never'])} --max-downtime {random.choice(['50ms', '8s', '8s'])}"
                if not self.order(f"vm migrate {name} --to {to} {manner}").code:
                    came_from = vm["host"]

    def moves(self) -> None:
        threads = [threading.Thread(target=self.move_about, args=(it,)) for it in self.fleet.domains]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def drains(self) -> None:
        while time.time() < self.end:
            host = random.choice(list(self.fleet.hosts))
            self.order(f"host drain {host} --prepare --bandwidth 100mbit --timeout 20s")
            if not self.order(f"host drain {host} --wait-blocked --timeout 45s").code:
                time.sleep(3)
            self.insist(f"host uncordon {host}")
            self.order("preparation cancel")
            if random.random() < 0.3:
                self.order("host clean --all")

    def rollouts(self) -> None:
        limits = "--max-unavailable 2"
        while time.time() < self.end:
            self.order(f"rollout start {limits} --prepare --timeout 20s")
            self.order(f"rollout start {limits} --reboot full --canaries 0 --max-failures 100 --check-timeout 40s --patch-timeout 60s --timeout 150s", 160)
            self.record.add("rollout", status=self.fleet.decant("rollout status").json())
            self.order("rollout abort")
            self.order("preparation cancel")
            for host in self.fleet.hosts:
                self.insist(f"host uncordon {host}")

    def run(self, work: list[tuple[str, int]], settle_s: int) -> None:
        for host, address in self.fleet.hosts.items():
            self.insist(f"host add {host} {address}:{AGENT_PORT}")
        for watch in self.watch_moves, self.watch_vms:
            threading.Thread(target=watch, daemon=True).start()
        for kind, seconds in work:
            self.record.add("work", kind=kind)
            self.end = time.time() + seconds
            {"moves": self.moves, "drains": self.drains, "rollouts": self.rollouts}[kind]()
        self.record.add("work", kind="none")
        time.sleep(settle_s)
        self.record.add("end")
