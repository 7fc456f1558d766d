# K35. After its clock is set back, an agent forgets its newest moves first

**Showed.** From the code, and then with 64 records that were dated a day ahead: the move that had just ended was the one forgotten.

**Cause.** `Engine::forget_old` orders the moves that have ended by the time of day at which they began. A move that a VM's entry still names is kept.

**Test.** `known_issue_k35_…` in `engine/tests/engine/known_issues.rs`.

**Still open.** No fix was tried. The records need a counter.
