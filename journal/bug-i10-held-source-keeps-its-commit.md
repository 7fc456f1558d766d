# I10. A guest stayed paused for a second timeout after both hosts were back

**Showed.** Once, in the outsider's `silences` 9807 at `a53f986`. A cut lost the commit, and the destination was frozen for longer than the postcopy timeout of 7 s, so the source's copy became `held`.
The destination thawed, and the source connected again. The guest stayed paused for 7.9 s more, and then ran on at its source. Nothing was lost.

**Found by** [the independent check](independent-check.md).

**Cause.** By the logs and the code: a held source served pages, but `Handover::tell` sent nothing once its move was over. The destination, which does not count the time that it was frozen,
waited out `timeout::before_commit`, which is 10 s at most. Only then did it say `stayed`, on which the controller resumes the source.

**Fix.** A held source tells `Pausing` with a reason, whenever it has a control connection again. A destination that has no commit renounces at once, and one that has ignores it.
It does not repeat the commit, which could race with an operator who resumes the held copy. Nor does it say `InDoubt`, which ends a running guest's session, and in the first release the guest.

**Cost.** None. An earlier release ignores the message, and waits as before.

**Test.** `i10_…` in `engine/tests/engine/held.rs`. The model check delivers the message in every order, and asserts that it changes nothing after the commit.

**Second reader.** A destination of each of `c4d8218`, `1d217ea` and `068580b` was killed in postcopy until today's source was held. Each came back and completed the move with every page right.
The rest was only read: the message takes the same recorded step as the timeout that it cuts short, so a late commit finds the copy renounced. It is ignored while a restarted agent asks its VMM, and no earlier source sends it.
With the fix taken out, its test fails.
