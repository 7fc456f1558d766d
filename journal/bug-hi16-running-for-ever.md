# HI16. A VM on a dead host stayed `running` while the lead kept changing

**Showed.** Every host lost its power. Three controllers passed the lead round, and the VM never became `unknown`.

**Found by** the tester of the cluster's answers under faults.

**Cause.** Each leader began the five minutes again.

**Fix.** A silence is stored with its start, and with whether it has run out. A leader whose clock is ahead says `unknown` early, and one whose clock is behind waits five minutes at most. See [the design](what-the-store-knows.md).

**Test.** `a_silence_is_timed_across_leaders_…` in `fleet/src/state/status_tests.rs`, and `checks/findings/history/running-for-ever.py`.
