#!/usr/bin/env -S python3 -B
"""Tests the soak's judge on made-up records. It needs no host."""

import unittest
from collections import Counter

from blocks import TORN, BlockLedger
from judge import (
    REFUSED,
    Effect,
    Ledger,
    Outcome,
    Violation,
    gaps,
    judge_backup,
    judge_bystanders,
    judge_call,
    judge_effect,
    judge_kept,
    judge_outcome,
    judge_requests,
    judge_state_files,
)

BOOT = "\nboot\nhas vda 0 0\nhas tpm 0\n"


def ledger(console: str) -> Ledger:
    """Reads it a byte at a time, as it may arrive."""
    it = Ledger()
    for byte in console + "\nboot\n":
        it.read(byte)
    return it


class Writes(unittest.TestCase):
    def test_confirmed_writes_that_are_found_again_pass(self):
        it = ledger(BOOT + "0 vda 1 0 a4 ok\n1 tpm 0 0 b4 ok\n2 vda 0 0 c4 ok\n\nboot\nhas vda c4 a4\nhas tpm b4\n0 tpm 0 b4 d4 ok\n")
        self.assertEqual((it.boots, it.written_since(0, "vda"), it.written_since(1, "vda")), (2, {0, 1}, {0}))

    def test_a_confirmed_write_that_the_next_start_lacks_is_a_violation(self):
        with self.assertRaisesRegex(Violation, "next start the guest found 0 in cell 0 of tpm, and not b4"):
            ledger(BOOT + "0 tpm 0 0 b4 ok\n" + BOOT)

    def test_a_lost_write_is_seen_before_it_is_overwritten(self):
        with self.assertRaisesRegex(Violation, "as it ran the guest found 0 in cell 1 of vda"):
            ledger(BOOT + "0 vda 1 0 a4 ok\n1 vda 1 0 b4 ok\n")

    def test_a_write_that_was_not_confirmed_may_be_there_or_not_but_may_not_be_torn(self):
        for answer in "", "o", "failed\n":
            for found in "0", "a4":
                self.assertEqual(ledger(f"{BOOT}0 vda 1 0 a4 {answer}\nboot\nhas vda 0 {found}\n").confirmed, [])
            with self.assertRaisesRegex(Violation, "found 2"):
                ledger(f"{BOOT}0 vda 1 0 a4 {answer}\nboot\nhas vda 0 2\n")

    def test_a_copy_that_runs_from_an_older_state_is_a_violation(self):
        with self.assertRaisesRegex(Violation, "second or older copy"):
            ledger(BOOT + "0 vda 1 0 a4 ok\n1 tpm 0 0 b4 ok\n1 tpm 0 b4 b4 ok\n")

    def test_only_the_end_of_a_guest_may_cut_a_line_short(self):
        self.assertEqual(ledger(BOOT + "0 vda 1" + BOOT).boots, 2)
        with self.assertRaisesRegex(Violation, "two copies"):
            ledger(BOOT + "0 vd0 vda 1 0 a4 ok\n")

    def test_only_a_full_disk_excuses_a_failed_request_and_only_the_tpms(self):
        judge_requests(ledger(BOOT + "0 tpm 0 0 b4 failed\n").failed, was_disk_full=True)
        for console, was_disk_full in ("\nboot\nhas tpm 1\n", False), (BOOT + "0 vda 1 0 a4 failed\n", True):
            with self.assertRaisesRegex(Violation, "have failed"):
                judge_requests(ledger(console).failed, was_disk_full)


class Outcomes(unittest.TestCase):
    def test_right_outcomes_are_named(self):
        for ending, outcome in [
            ("moved", Outcome(True, ["destination"])),
            ("stayed", Outcome(False, ["source"], was_disturbed=True)),
            ("died", Outcome(False, [], True, {"source"})),
            ("died", Outcome(False, [], True, {"destination"}, was_committed=True, was_held=True)),
        ]:
            self.assertEqual(judge_outcome(outcome), ending)

    def test_wrong_outcomes_are_violations(self):
        for words, outcome in [
            ("both hosts", Outcome(True, ["source", "destination"])),
            ("has died", Outcome(False, [], True, was_committed=True)),
            ("has died", Outcome(False, [], True, {"destination"})),
            ("is held", Outcome(False, ["source"], True, was_held=True)),
            ("heard of success", Outcome(True, ["source"], True)),
            ("heard of a failure", Outcome(False, ["destination"])),
            ("no fault has failed", Outcome(False, ["source"])),
        ]:
            with self.assertRaisesRegex(Violation, words):
                judge_outcome(outcome)


class Events(unittest.TestCase):
    def test_an_announcement_is_no_second_copy(self):
        self.assertEqual(ledger(BOOT + "0 vda 1 0 a4 ok\nstopping\n1 vda 0 0 b4 ok\noff\n").written_since(0, "vda"), {0, 1})

    def test_right_effects_are_named(self):
        for ending, effect in [
            ("moved", Effect(1, True, 1, ["destination"], True)),
            ("stayed", Effect(1, True, 1, ["source"], False)),
            ("died", Effect(0, False, 0, [], True)),
            ("moved", Effect(0, False, 0, ["destination"], True, other_copy="destination")),
        ]:
            self.assertEqual(judge_effect("it", effect), ending)

    def test_wrong_effects_are_violations(self):
        for words, effect in [
            ("both hosts", Effect(1, True, 1, ["source", "destination"], True)),
            ("booted 0 times", Effect(1, True, 0, ["destination"], True)),
            ("booted 2 times", Effect(1, True, 2, ["source"], False)),
            ("is off", Effect(1, True, 1, [], False)),
            ("would be off", Effect(0, False, 0, ["destination"], True)),
            ("would be off", Effect(0, False, 0, ["source"], False, other_copy="destination")),
            ("heard of success", Effect(1, True, 1, ["source"], True)),
        ]:
            with self.assertRaisesRegex(Violation, words):
                judge_effect("it", effect)

    def test_an_accepted_snapshot_must_be_kept(self):
        judge_kept("it", {"vda"}, {"vda", "vdb"})
        with self.assertRaisesRegex(Violation, "lacks vda"):
            judge_kept("it", {"vda", "vdb"}, {"vdb"})

    def test_a_callers_options_are_binding(self):
        judge_call("--suspend", said_success=True, has_run_there=False, was_prepared=True)
        judge_call(REFUSED, said_success=False, has_run_there=False, was_prepared=False)
        for wrong in ("--suspend", True, True, True), (REFUSED, True, False, False), (REFUSED, False, False, True):
            with self.assertRaises(Violation):
                judge_call(*wrong)


class Files(unittest.TestCase):
    def test_variables_and_keys_exist_once(self):
        judge_state_files(["keys"], [], {"keys", "variables"})
        for words, at_home, elsewhere in ("stay behind", ["keys"], ["keys"]), ("pile up", ["keys", "keys.old"], []):
            with self.assertRaisesRegex(Violation, words):
                judge_state_files(at_home, elsewhere, {"keys"})

    def test_a_backup_must_have_every_written_cell_even_after_a_death(self):
        judge_backup("monday", {"vda": {1}}, {"vda": {1, 2}}, has_died=False)
        with self.assertRaisesRegex(Violation, "leaves out 1 of the 2"):
            judge_backup("monday", {"vda": {1, 3}}, {"vda": {1, 2}}, has_died=True)

    def test_a_backup_may_be_refused_only_after_a_death(self):
        judge_backup("monday", {"vda": {1}}, "broken bitmap", has_died=True)
        with self.assertRaisesRegex(Violation, "broken bitmap"):
            judge_backup("monday", {"vda": {1}}, "broken bitmap", has_died=False)

    def test_a_bystanders_file_may_neither_change_nor_go(self):
        judge_bystanders({"disk": "1"}, {"disk": "1"})
        for after in {"disk": "2"}, {}:
            with self.assertRaisesRegex(Violation, "disk"):
                judge_bystanders({"disk": "1"}, after)


class Blocks(unittest.TestCase):
    """A disk of three blocks that hold a, b and c."""

    def scan(self, requests: list[str], found: list[int], restarts: bool = False, is_encrypted: bool = False) -> None:
        it = BlockLedger([[0xA, 0xB, 0xC]])
        it.disks[0].frees_to_noise = is_encrypted
        lines = [f"{count:x} {request}" for count, request in enumerate(requests + ["idle"] * (not restarts))]
        it.read("\nboot\n" + "\n".join(lines + ["boot", "0 scanned"] * restarts) + "\n")
        it.disks[0].judge("vda", found)

    def assert_wrong(self, *arguments: object, **more: bool) -> None:
        with self.assertRaisesRegex(Violation, "blocks"):
            self.scan(*arguments, **more)

    def test_a_guest_that_runs_on_must_find_every_write(self):
        requests = ["write 0 0 2 10 ok", "zero 0 2 1 0 ok"]
        self.scan(requests, [0x10, 0x11, 0])
        for found in [0x10, 0xB, 0], [0x10, 0x11, 0xC], [TORN, 0x11, 0], [0x10, 0x11]:
            self.assert_wrong(requests, found)

    def test_a_restart_may_lose_only_what_was_not_flushed(self):
        requests = ["write 0 0 1 10 ok", "flush 0 0 0 0 ok", "write 0 0 1 20 ok", "flush 0 0 0 0 "]
        for value in 0x10, 0x20:
            self.scan(requests, [value, 0xB, 0xC], restarts=True)
        self.assert_wrong(requests, [0xA, 0xB, 0xC], restarts=True)

    def test_requests_in_flight_at_once_all_count_and_a_flush_among_them_covers_none(self):
        requests = ["write 0 2 1 30 ok", "write 0 0 1 10 flush 0 0 0 0 zero 0 1 1 0 ok"]
        self.scan(requests, [0x10, 0, 0x30])
        self.assert_wrong(requests, [0x10, 0xB, 0x30])
        self.scan(requests, [0xA, 0xB, 0x30], restarts=True)
        self.assert_wrong(requests, [0x10, 0, 0xC], restarts=True)

    def test_a_write_with_no_answer_may_have_been_made(self):
        for value in 0xB, 0x10:
            self.scan(["write 0 1 1 10 "], [0xA, value, 0xC], restarts=True)

    def test_a_discard_leaves_zeros_or_the_old_data_until_the_next_write(self):
        self.scan(["discard 0 0 2 0 ok"], [0, 0xB, 0xC])
        self.assert_wrong(["discard 0 0 2 0 ok"], [0xC, 0xB, 0xC])
        self.assert_wrong(["discard 0 0 1 0 ok", "write 0 0 1 10 ok"], [0, 0xB, 0xC])

    def test_only_an_encrypted_block_whose_discard_a_crash_has_cut_short_may_be_noise(self):
        discard, noise = "discard 0 0 1 0 ok", [TORN, 0xB, 0xC]
        self.scan([discard], noise, restarts=True, is_encrypted=True)
        self.assert_wrong([discard], noise, restarts=True)
        self.assert_wrong([discard], noise, is_encrypted=True)
        self.assert_wrong([discard, "flush 0 0 0 0 ok"], noise, restarts=True, is_encrypted=True)

    def test_a_crash_may_leave_zeros_only_under_an_unflushed_write_that_has_an_end_inside_a_blank_cluster(self):
        def may_be_zeros(requests: list[str], cluster_blocks: int = 2, restarts: bool = True) -> list[int]:
            it = BlockLedger([[0, 0, 0xA, 0xB, 0xC, 0xD, 0, 0]])
            it.disks[0].cluster_blocks = cluster_blocks
            lines = [f"{count:x} {request}" for count, request in enumerate([*requests, "idle"])]
            it.read("\nboot\n" + "\n".join(lines + ["boot", "0 scanned"] * restarts) + "\n")
            return [block for block in range(2, 6) if 0 in it.disks[0].allowed(block)]

        begins, ends, flush = "write 0 1 2 10 ok", "write 0 4 3 10 ok", "flush 0 0 0 0 ok"
        self.assertEqual([may_be_zeros([begins]), may_be_zeros([ends])], [[2], [4, 5]])
        for harmless in [begins, flush], ["write 0 0 3 10 ok"], ["write 0 3 2 10 ok"], ["write 0 0 1 20 ok", flush, begins]:
            self.assertEqual(may_be_zeros(harmless), [], harmless)
        self.assertEqual(may_be_zeros([begins], cluster_blocks=1) + may_be_zeros([begins], restarts=False), [])


class Runs(unittest.TestCase):
    def test_a_run_must_draw_every_kind_and_complete_moves_by_every_way(self):
        tally = {"cancel": Counter(stayed=1), "engine": Counter(moved=1, stayed=4), "stream": Counter(moved=1, stayed=5)}
        self.assertEqual(gaps(["cancel"], ["engine"], tally), [])
        self.assertEqual(gaps(["kill"], ["stream", "proxy"], tally), ["never drew kill", "never drew proxy", "hardly any move by stream completed"])


if __name__ == "__main__":
    unittest.main()
