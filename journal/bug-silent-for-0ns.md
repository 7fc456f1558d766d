# A source gave its cause as "silent for 0ns"

**Showed.** Once, for a move that had completed.

**Found by** the run with 4,000 agents.

**Cause.** By reading: a source that the controller told to stop waiting gave a timeout's cause, with whatever its idle timer had.

**Fix.** It has a cause of its own, which names the controller.

**Test.** `c22_…` in `core/src/source/machine/tests.rs`.
