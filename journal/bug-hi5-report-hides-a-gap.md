# HI5. After a restore, the report lacked moves and did not say so

**Showed.** The store was put back, and two hosts had rebooted. The report had one of two moves, and no `INCOMPLETE`.

**Found by** the tester who first read the controller's state.

**Cause.** Only trimmed records counted as a gap.

**Fix.** A controller that finds its store old stores a mark in the history. Any period that begins before it is incomplete. See [the design](what-the-store-knows.md).

**Test.** `a_report_says_that_an_old_store_lacks_moves_…` in `fleet/src/state/end_tests.rs`, and `checks/findings/history/report-hides-a-gap.py`.
