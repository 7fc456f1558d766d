"""What each block of writer.c's disks may hold, going by its console. It does no I/O, so test-judge.py can feed it anything."""

import re
import struct
from functools import cache

from judge import Ledger, Violation

BLOCK, POOL_WORDS, TABLE_WORDS = 4096, 1 << 19, 1 << 14
UNREADABLE, TORN = 1, 2
REQUEST = re.compile(r"(write|zero|discard|flush) ([0-9a-f]+) ([0-9a-f]+) ([0-9a-f]+) ([0-9a-f]+) ")
LINE = re.compile(rf"([0-9a-f]+) (?:(scanned|idle)|((?:{REQUEST.pattern})+)(?P<answer>ok?|f|fa|fai|fail|faile|failed|))")
# The blocks that the guest only reads.
STRANGERS_BLOCKS = range(1024, 1056)


@cache
def pool() -> bytes:
    words, state = [], 1
    for index in range(POOL_WORDS):
        state ^= state << 13 & 0xFFFFFFFF
        state ^= state >> 17
        state ^= state << 5 & 0xFFFFFFFF
        words.append(state if index < POOL_WORDS // 2 else state & 0xF)
    return struct.pack(f"{POOL_WORDS}I", *words)


def contents(values: list[int]) -> bytes:
    """The blocks that have those values."""

    def block(value: int) -> bytes:
        start = (value * 1021 & 0xFFFFFFFF) % (POOL_WORDS - BLOCK // 4) * 4
        return struct.pack("I", value) + pool()[start + 4 : start + BLOCK] if value else bytes(BLOCK)

    return b"".join(map(block, values))


class Blocks:
    """One disk."""

    def __init__(self, values: list[int]) -> None:
        self.values = list(values)
        # What else a block may hold: after a request that was not answered or a restart, after a discard, and if the guest's QEMU were to end now.
        self.in_doubt: dict[int, set[int]] = {}
        self.discarded: dict[int, set[int]] = {}
        self.unflushed: dict[int, set[int]] = {}
        # QEMU punches a freed cluster out of a qcow2 file before it stores the tables. Until then an encrypted one would read as noise.
        self.frees_to_noise = False
        # The blocks in a qcow2 image's cluster, or subcluster. If a write begins or ends inside one that reads as zeros,
        # QEMU may first zero its whole range in the file, also where that held data.
        self.cluster_blocks = 1

    def change(self, first: int, values: list[int], is_answered: bool = True) -> None:
        if any(edge % self.cluster_blocks and self.may_be_blank(edge) for edge in (first, first + len(values))):
            for block in range(first, first + len(values)):
                self.unflushed.setdefault(block, set()).add(0)
        for block, value in enumerate(values, first):
            if is_answered:
                self.unflushed.setdefault(block, set()).update(self.allowed(block))
                self.values[block] = value
                self.in_doubt.pop(block, None)
                self.discarded.pop(block, None)
            else:
                self.in_doubt.setdefault(block, set()).add(value)

    def may_be_blank(self, block: int) -> bool:
        """Whether its cluster may have read as zeros since the last flush."""
        start = block - block % self.cluster_blocks
        return all(0 in self.allowed(it) | self.unflushed.get(it, set()) for it in range(start, min(start + self.cluster_blocks, len(self.values))))

    def discard(self, first: int, count: int) -> None:
        """A device may ignore a discard, and its copy need not, so until its next write the block may read either way."""
        for block in range(first, first + count):
            self.discarded[block] = self.allowed(block) | {0}

    def free(self, first: int, count: int) -> None:
        """Call it for a discard, or a write of zeros."""
        for block in range(first, first + count * self.frees_to_noise):
            self.unflushed.setdefault(block, set()).add(TORN)

    def restart(self) -> None:
        for block, older in self.unflushed.items():
            self.in_doubt.setdefault(block, set()).update(older)
        self.unflushed.clear()

    def allowed(self, block: int) -> set[int]:
        return {self.values[block], *self.in_doubt.get(block, ()), *self.discarded.get(block, ())}

    def judge(self, name: str, found: list[int]) -> None:
        if len(found) != len(self.values):
            raise Violation(f"{name} has {len(found)} blocks, and not {len(self.values)}")
        if wrong := [block for block, value in enumerate(found) if value != self.values[block] and value not in self.allowed(block)]:
            words = {0: "zeros", UNREADABLE: "an error", TORN: "garbage"}
            seen, due = (words.get(it[wrong[0]], f"{it[wrong[0]]:x}") for it in (found, self.values))
            raise Violation(f"{len(wrong)} blocks of {name} are wrong: block {wrong[0]:x} has {seen}, and not {due}")
        self.values = found
        self.in_doubt.clear()


class BlockLedger(Ledger):
    def __init__(self, disks: list[list[int]]) -> None:
        super().__init__()
        self.disks = [Blocks(values) for values in disks]
        self.lines = self.scans = self.requests = self.idles = 0

    def read_line(self, line: str, may_be_cut: bool) -> None:
        if line == "boot":
            self.boots, self.next_write = self.boots + 1, 0
            for disk in self.disks:
                disk.restart()
        elif match := LINE.fullmatch(line):
            if int(match[1], 16) != self.next_write:
                raise Violation(f"line {match[1]} came where {self.next_write:x} was due: a second or older copy of the guest has run")
            self.next_write += 1
            self.lines += 1
            self.scans += match[2] == "scanned"
            self.idles += match[2] == "idle"
            # A flush does not cover the requests that are in flight beside it.
            for kind, *numbers in sorted(REQUEST.findall(match[3] or ""), key=lambda request: request[0] != "flush"):
                self.request(kind, *(int(number, 16) for number in numbers), match["answer"])
        elif not may_be_cut:
            raise Violation(f"two copies of the guest wrote to its console: {line[:80]!r}")

    def request(self, kind: str, disk: int, first: int, count: int, value: int, answer: str) -> None:
        blocks = self.disks[disk]
        self.requests += answer == "ok"
        if answer == "failed":
            self.failed.add(f"disk {disk}")
        if kind in ("discard", "zero"):
            blocks.free(first, count)
        if kind == "discard":
            blocks.discard(first, count)
        elif kind != "flush":
            blocks.change(first, [value + it if kind == "write" else 0 for it in range(count)], answer == "ok")
        elif answer == "ok":
            blocks.unflushed.clear()

    def judge_scan(self, tables: bytes, names: list[str]) -> None:
        """`tables` is the guest's, after the scan that was its last work."""
        for index, (disk, name) in enumerate(zip(self.disks, names, strict=True)):
            count, *values = struct.unpack_from(f"{TABLE_WORDS}I", tables, index * TABLE_WORDS * 4)
            disk.judge(name, values[:count])
