"""Reads the guests' consoles, and judges what they found in their stores. See guest.c. It does no I/O."""

import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import groupby, pairwise
from typing import NamedTuple

VDA, VDB, VDC, FLASH, TPM = range(5)
STATE = (FLASH, TPM)
STORES = ["the busy local disk", "the NBD disk", "the quiet local disk", "the UEFI variables", "the TPM", "RAM"]
CELLS = [256, 256, 64, 16, 16]
TORN, NUMBER = 2, (1 << 24) - 1
LINE = re.compile(rb"([rwf])((?: [0-9a-f]{1,8}){6})\r?\n")


class Line(NamedTuple):
    kind: str
    boot: int
    value: int
    store: int
    cell: int
    found: int
    # Where in its console it ends.
    end: int = 0
    host: str = ""
    at: float = 0


def parse(console: bytes) -> Iterator[Line]:
    for match in LINE.finditer(console):
        boot, value, store, cell, found, total = (int(it, 16) for it in match[2].split())
        if (boot + value + store + cell + found) % (1 << 32) == total:
            yield Line(match[1].decode(), boot, value, store, cell, found, match.end())


def place(value: int) -> tuple[int, int]:
    """The store and the cell of a write."""
    number = value & NUMBER
    store = {20: VDC, 60: FLASH, 100: TPM}.get(number % 128, number % 2)
    return store, (number * 2654435761 % (1 << 32) >> 16) % CELLS[store]


@dataclass
class Boot:
    """One life of a guest, through any number of moves. Its lines are in the guest's own order."""

    lines: list[Line]
    # Its writes to the flash and the TPM are on a disk up to this value, since its host has synced them.
    synced: int = 0

    def hops(self) -> list[tuple[Line, Line]]:
        return [(last, first) for last, first in pairwise(self.lines) if last.host != first.host]

    def durable_state(self) -> int:
        """What the guest wrote before a move must outlast a cut too."""
        return max([self.synced, *(last.value for last, _ in self.hops())])


def boots_of(lines: list[Line], synced: dict[int, int]) -> list[Boot]:
    ordered = sorted(lines, key=lambda it: (it.boot, it.value, it.store, it.cell))
    boots = [Boot(list(group), synced.get(boot, 0)) for boot, group in groupby(ordered, lambda it: it.boot)]
    return sorted(boots, key=lambda it: it.lines[0].at)


@dataclass
class Stores:
    """What each cell of one domain may hold, and what was found wrong."""

    cells: dict[tuple[int, int], set[int]] = field(default_factory=lambda: defaultdict(lambda: {0}))
    wrong: list[str] = field(default_factory=list)

    def check(self, line: Line) -> None:
        allowed = self.cells[line.store, line.cell]
        where = f"cell {line.cell} of {STORES[line.store]} on {line.host}, at {line.at:.1f}"
        if line.kind == "f":
            self.wrong.append(f"a write failed, or RAM was wrong: {where}")
        elif line.found not in allowed:
            when = "as it booted" if line.kind == "r" else "as it ran"
            self.wrong.append(f"lost write: {when} it found {line.found:x}, and not {' or '.join(f'{it:x}' for it in sorted(allowed))}, in {where}")

    def live(self, boot: Boot) -> None:
        # What a cut would leave of the flash and the TPM.
        on_disk = {key: set(values) for key, values in self.cells.items() if key[0] in STATE}
        durable, last = boot.durable_state(), 0

        def write(value: int) -> None:
            key = place(value)
            if key[0] in STATE:
                on_disk[key] = {value} if value <= durable else on_disk.get(key, {0}) | {value}
            self.cells[key] = {value}

        for line in boot.lines:
            if line.value and line.value == last and line.kind == "w":
                self.wrong.append(f"second copy: write {line.value:x} was made twice, once on {line.host} at {line.at:.1f}")
                continue
            # A write whose line a move has parted was made all the same.
            for value in range(max(last, line.value & ~NUMBER) + 1, line.value):
                write(value)
            self.check(line)
            if line.value:
                write(last := line.value)
            else:
                self.cells[line.store, line.cell] = {line.found}
        self.cells.update(on_disk)
        # The write that was under way may be there, or not, or in part. If a move has parted its line, so may the next.
        generation = last or max(max(values) for values in self.cells.values()) + NUMBER + 1 & ~NUMBER
        for value in generation + 1, generation + 2:
            self.cells[place(value)] |= {value} if place(value)[0] in STATE else {value, TORN}


def judge_guest(boots: list[Boot], slack_s: float) -> list[str]:
    stores = Stores()
    for boot in boots:
        stores.live(boot)
    for earlier, later in pairwise(boots):
        if (last := earlier.lines[-1]).at > (first := later.lines[0]).at + slack_s:
            stores.wrong.insert(0, f"second copy: it booted on {first.host} at {first.at:.1f}, and ran on {last.host} until {last.at:.1f}")
    return stores.wrong
