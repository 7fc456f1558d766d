#!/usr/bin/env -S python3 -B
"""Shows that the judge passes a sound record, and fails one with each kind of broken promise."""

import unittest

from judge import Judge
from stores import CELLS, TPM, VDA, Line, parse, place


def life(boot, generation, cells, at, hosts, writes=200):
    """A boot's lines, ten writes a second, shared evenly among the hosts. It changes `cells`."""
    lines = [Line("r", boot, 0, store, cell, cells.get((store, cell), 0), 0, hosts[0], at) for store, count in enumerate(CELLS) for cell in range(count)]
    for number in range(1, writes + 1):
        value = generation << 24 | number
        host = hosts[(number - 1) * len(hosts) // writes]
        lines.append(Line("w", boot, value, *place(value), cells.get(place(value), 0), 0, host, at + number / 10))
        cells[place(value)] = value
    return lines


def event(kind, at, on="", **facts):
    return {"event": kind, "at": at, "on": on, **facts}


def move(at, outcome):
    failure = None if outcome == "completed" else {"vm_outcome": outcome}
    phase = "failed" if failure else "completed"
    return event("move", at, id="m", vm="vm", source="a", destination="b", engine="decant", absent=8, phase=phase, failure=failure)


def wrong(meddle=lambda cells: None, change_lines=lambda lines: lines, drop="", add=()):
    """The guest moves from a to b at 10 s. That loses power at 20 s, and starts it again at 30 s."""
    cells = {}
    lines = life(1, 1, cells, 0, "ab")
    meddle(cells)
    lines = change_lines(lines + life(2, 2, cells, 30, "b"))
    events = [event("boot", at, host, domains=["vm"]) for at, host in [(0, "a"), (0, "b"), (25, "b")]]
    events += [move(11, "completed"), event("alive", 20, "b"), event("end", 50)]
    events = sorted([it for it in events if it["event"] != drop] + list(add), key=lambda it: it["at"])
    return " ".join(Judge(events, {"vm": lines}).report()["wrong"].get("vm", []))


def forget(number):
    return lambda cells: cells.pop(place(1 << 24 | number))


class Cases(unittest.TestCase):
    def test_a_sound_record_passes(self):
        self.assertEqual(wrong(), "")

    def test_a_line_that_a_move_has_parted_is_no_write_lost(self):
        self.assertEqual(wrong(change_lines=lambda lines: [it for it in lines if it.value != 1 << 24 | 101]), "")
        self.assertEqual([it.value for it in parse(b"w 1 2 3 4 5 f\nw 1 3 3 4 5 f\nw 1 2 3")], [2])

    def test_a_flushed_write_is_lost(self):
        self.assertEqual(place(1 << 24 | 200)[0], VDA)
        self.assertIn("lost write: as it booted", wrong(forget(200)))

    def test_the_tpm_loses_what_it_had_before_a_move(self):
        self.assertEqual(place(1 << 24 | 100)[0], TPM)
        self.assertIn("of the TPM", wrong(forget(100)))

    def test_the_flash_may_lose_only_what_nobody_has_synced(self):
        self.assertEqual(wrong(forget(188)), "")
        self.assertIn("of the UEFI variables", wrong(forget(188), add=[event("synced", 19, "b", boot=1, value=1 << 24 | 188)]))

    def test_the_source_goes_on_from_the_pause_too(self):
        self.assertIn("second copy", wrong(change_lines=lambda lines: lines + [it._replace(host="a") for it in lines if it.value == 1 << 24 | 101]))

    def test_it_is_booted_while_it_runs(self):
        self.assertIn("second copy", wrong(change_lines=lambda lines: [it._replace(at=it.at - 15) if it.boot == 2 else it for it in lines]))

    def test_it_ends_with_no_cut(self):
        self.assertIn("no host that it needed lost power", wrong(drop="alive"))

    def test_it_does_not_come_back(self):
        self.assertIn("does not run at the end", wrong(change_lines=lambda lines: [it for it in lines if it.boot == 1]))

    def test_a_false_outcome(self):
        self.assertIn("no move says so", wrong(drop="move", add=[move(11, "stayed")]))
        self.assertIn("the guest ran on", wrong(drop="move", add=[move(11, "lost")]))
        self.assertIn("did not go", wrong(change_lines=lambda lines: [it._replace(host="b") for it in lines]))
        self.assertIn("was completed, then lost", wrong(add=[move(22, "lost")]))

    def test_a_false_status(self):
        self.assertIn("called failed", wrong(add=[event("vm", 15, vm="vm", state="failed", asked=15)]))
        self.assertIn("which was drained", wrong(add=[event("order", 5, words="host drain a", code=0, asked=4)]))


unittest.main()
