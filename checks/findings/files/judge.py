"""Judges what the soak saw. It does no I/O, so test-judge.py can feed it anything."""

import re
from collections import Counter
from dataclasses import dataclass, field
from itertools import pairwise

UNREADABLE = 1
# An option of `virsh migrate` that the proxy does not serve.
REFUSED = "--dname another"
WRITE = re.compile(r"([0-9a-f]+) (\w+) ([0-9a-f]+) ([0-9a-f]+) ([0-9a-f]+) ([a-z]*)")
ANNOUNCEMENTS = {"stopping", "panic", "reset", "off"}
CONTENTS = re.compile(r"has (\w+)((?: [0-9a-f]+)+)")


class Violation(Exception):
    """A broken promise."""


class Ledger:
    """What each cell of each store may hold, going by the guest's console. Every copy of the guest appends to that one file. See guest.c."""

    def __init__(self) -> None:
        self.cells: dict[tuple[str, int], set[int]] = {}
        self.confirmed: list[tuple[str, int]] = []
        self.failed: set[str] = set()
        self.boots = self.next_write = 0
        self.unread = ""

    def read(self, text: str) -> None:
        """Takes the console's next bytes. A line is judged once the next is whole, since only `boot` shows that it was cut short."""
        *lines, rest = (self.unread + text).split("\n")
        self.unread = "\n".join([*lines[-1:], rest])
        for line, following in pairwise(lines):
            self.read_line(line, may_be_cut=following == "boot")

    def read_line(self, line: str, may_be_cut: bool) -> None:
        if line == "boot":
            self.boots, self.next_write = self.boots + 1, 0
        elif write := WRITE.fullmatch(line):
            count, cell, old, new = (int(write[it], 16) for it in (1, 3, 4, 5))
            if count != self.next_write:
                raise Violation(f"write {count} came where {self.next_write} was due: a second or older copy of the guest has run")
            self.next_write += 1
            self.found(write[2], cell, old, "as it ran")
            self.wrote(write[2], cell, new, write[6])
        elif may_be_cut or line in ANNOUNCEMENTS:
            return
        elif contents := CONTENTS.fullmatch(line):
            for cell, value in enumerate(contents[2].split()):
                self.found(contents[1], cell, int(value, 16), "at its next start")
        else:
            raise Violation(f"two copies of the guest wrote to its console: {line[:80]!r}")

    def found(self, store: str, cell: int, value: int, when: str) -> None:
        if value == UNREADABLE:
            self.failed.add(store)
            return
        allowed = self.cells.get((store, cell), {value})
        if value not in allowed:
            raise Violation(f"{when} the guest found {value:x} in cell {cell} of {store}, and not {' or '.join(f'{it:x}' for it in sorted(allowed))}")
        self.cells[store, cell] = {value}

    def wrote(self, store: str, cell: int, value: int, answer: str) -> None:
        if answer == "ok":
            self.cells[store, cell] = {value}
            self.confirmed.append((store, cell))
        else:
            self.cells[store, cell].add(value)
        if answer == "failed":
            self.failed.add(store)

    def written_since(self, mark: int, store: str) -> set[int]:
        """The cells of a store with a confirmed write, from that place in `confirmed` on."""
        return {cell for name, cell in self.confirmed[mark:] if name == store}


@dataclass
class Outcome:
    """How a move ended, once its faults were mended. A host is "source" or "destination"."""

    said_success: bool
    # The hosts that have a QEMU of the guest as it was booted before the move.
    alive_on: list[str]
    was_disturbed: bool = False
    # The hosts whose QEMU a fault ended: a power cut, a kill or `virsh destroy`.
    killed: set[str] = field(default_factory=set)
    # Whether the source had committed when the destination's QEMU was ended.
    was_committed: bool = False
    was_held: bool = False


def judge_outcome(outcome: Outcome) -> str:
    """Gives "moved", "stayed" or "died". A guest may die only with its source's QEMU, or after the commit with its destination's."""
    if len(outcome.alive_on) > 1:
        raise Violation("both hosts have a QEMU of the guest")
    if outcome.was_held and "destination" not in outcome.killed:
        raise Violation("the source's copy is held, though the destination can say whether the guest ran")
    if not outcome.alive_on:
        if "source" in outcome.killed or ("destination" in outcome.killed and outcome.was_committed):
            return "died"
        raise Violation("the guest has died, and no fault ended a QEMU that it needed")
    if outcome.alive_on == ["destination"]:
        if not (outcome.said_success or outcome.was_disturbed):
            raise Violation("the guest has moved with no fault, and its caller heard of a failure")
        return "moved"
    if outcome.said_success:
        raise Violation("the caller heard of success, and the guest is on its source")
    if not outcome.was_disturbed:
        raise Violation("a move with no fault has failed")
    return "stayed"


@dataclass
class Effect:
    """What a tenant's event came to, once the move had ended."""

    # What the guest would have done with no move, going by the commands that were accepted: its further boots, and whether it then runs.
    due_boots: int
    is_due_to_run: bool
    boots: int
    # The hosts that have a QEMU of the guest, from whichever boot.
    alive_on: list[str]
    said_success: bool
    # In the handover both hosts have a paused copy. If one is destroyed, the guest may go on from the other, which this names.
    other_copy: str = ""


def judge_effect(event: str, effect: Effect) -> str:
    """Gives "moved", "stayed" or "died"."""
    if len(effect.alive_on) > 1:
        raise Violation("both hosts have a QEMU of the guest")
    if effect.boots != effect.due_boots:
        raise Violation(f"after {event} the guest has booted {effect.boots} times, and with no move it would have {effect.due_boots}")
    if not effect.alive_on:
        if effect.is_due_to_run:
            raise Violation(f"after {event} the guest is off, and with no move it would run")
        return "died"
    if not effect.is_due_to_run and effect.alive_on != [effect.other_copy]:
        raise Violation(f"after {event} the guest runs, and with no move it would be off")
    if effect.said_success and effect.alive_on == ["source"]:
        raise Violation("the caller heard of success, and the guest is on its source")
    return "moved" if effect.alive_on == ["destination"] else "stayed"


def judge_kept(event: str, made: set[str], found: set[str]) -> None:
    """`made` is what an accepted snapshot or commit gave the domain, and `found` what the domain has after its next start."""
    if lost := made - found:
        raise Violation(f"{event} was accepted, and the domain now lacks {', '.join(sorted(lost))}")


def judge_state_files(at_home: list[str], elsewhere: list[str], in_use: set[str]) -> None:
    """A guest that lives has its variables and its TPM's keys once, and only on its own host."""
    if elsewhere:
        raise Violation(f"the guest's variables or TPM keys stay behind on the other host: {', '.join(elsewhere)}")
    if spare := set(at_home) - in_use:
        raise Violation(f"copies of the guest's variables or TPM keys pile up on its host: {', '.join(sorted(spare))}")


def judge_call(option: str, said_success: bool, has_run_there: bool, was_prepared: bool) -> None:
    """Judges what the proxy made of one of its caller's options."""
    if option == "--suspend" and has_run_there:
        raise Violation("the guest was to arrive paused, and has run on its destination")
    if option == REFUSED and (said_success or was_prepared):
        raise Violation("a call that decant does not serve was not refused at its start")


def judge_requests(failed: set[str], was_disk_full: bool) -> None:
    """Only a full disk may fail a guest's request, and only its TPM's: for a disk, QEMU stops the guest until there is room."""
    if wrong := failed - ({"tpm"} if was_disk_full else set()):
        raise Violation(f"the guest's requests to {', '.join(sorted(wrong))} have failed")


def judge_backup(checkpoint: str, written: dict[str, set[int]], dirty: dict[str, set[int]] | str, has_died: bool) -> None:
    """`dirty` has the cells of each disk that an incremental backup takes, or is libvirt's refusal. A QEMU that dies takes its bitmaps with it."""
    if isinstance(dirty, str):
        if not has_died:
            raise Violation(f"no backup can be made from checkpoint {checkpoint}: {dirty}")
        return
    for disk, cells in written.items():
        if missed := cells - dirty[disk]:
            raise Violation(f"a backup from checkpoint {checkpoint} leaves out {len(missed)} of the {len(cells)} written cells of {disk}")


def judge_bystanders(before: dict[str, str], after: dict[str, str]) -> None:
    """Each has a digest by path, of the files that exist."""
    if harmed := [path for path, digest in before.items() if after.get(path) != digest]:
        raise Violation(f"a bystander's files are changed or gone: {', '.join(harmed)}")


def gaps(kinds: list[str], ways: list[str], tally: dict[str, Counter[str]]) -> list[str]:
    """Says why a run with no violation proves too little. `tally` counts the endings of the moves that had each kind or way."""
    found = [f"never drew {kind}" for kind in kinds + ways if not tally.get(kind)]
    return found + [f"hardly any move by {way} completed" for way in ways if way in tally and tally[way]["moved"] * 5 < tally[way].total()]
