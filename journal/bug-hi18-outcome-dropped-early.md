# HI18. After a takeover an outcome was forgotten too early

**Showed.** Ten moves after its hosts had forgotten it, `migration show` no longer knew a move.

**Found by** the tester of the cluster's answers under faults.

**Cause.** A new leader ordered the history by when moves began.

**Fix.** A move's place in the history is stored when its last agent forgets it. See [the design](what-the-store-knows.md).

**Cost.** One more write for each move.

**Test.** `an_outcome_is_kept_for_1000_moves_…` in `fleet/src/state/bounds_tests.rs`, and `checks/findings/history/outcome-dropped-early.py`.
