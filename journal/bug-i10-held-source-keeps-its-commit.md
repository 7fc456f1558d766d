# I10. A guest stayed paused for a second timeout after both hosts were back

**Showed.** Once, in the outsider's `silences` 9807 at `a53f986`. A cut lost the commit, and the destination was frozen for longer than the postcopy timeout of 7 s, so the source's copy became `held`.
The destination thawed, and the source connected again. The guest stayed paused for 7.9 s more, and then ran on at its source. Nothing was lost.

**Cause.** By the logs and the code: a held source serves pages, but `Handover::tell` sends nothing once its move is over, so the commit is not repeated. The destination, which does not count the time that it was frozen,
waits out `timeout::before_commit`, which is 10 s at most. Only then does it say `stayed`, on which the controller resumes the source.

**Test.** `known_issue_i10_…` in `engine/tests/engine/held.rs`, which is expected to fail.

**Still open.** No fix was tried. A held source could tell its destination to give up, or the controller could cancel an arrival whose source is held.
