# H29. A held copy whose resume failed once stayed `held`

**Showed.** A VMM did not answer in time for `vm resolve --resume`. The copy was then listed as "resolved, and is resuming" until the command was repeated or the agent restarted, whether or not its guest ran.
A copy that a new agent resumes because the record of its move is lost goes the same way.

**Found by** a tester of the state machines, who read the agent; a developer reproduced it.

**Cause.** Only the command, and the agent's start, tried to resume.

**Tried, and undone.** The agent tried again each second.

**A tester** of that found that it can run a second copy: if `vm resolve --resume` fails on a frozen QEMU, and the removed destination is then added again with the guest running, the source resumes all the same once it thaws, and cannot be discarded meanwhile (`host/resume-not-taken-back.sh`, 3 of 3, on storage whose locks do not reach). A copy that had been destroyed, or had moved on, was not resumed.

**Left open then, and since fixed: see [a resume counts once](a-resume-counts-once.md).** A second copy is worse than this bug, so that fix is gone. The controller checks once that no other copy can run, and the agent cannot repeat that check.
Say `vm resolve --resume` again. The agent's next start also resumes such a copy, with no new check.

**Test.** `known_issue_h29_…` in `agent/tests/committed`, which is expected to fail.

**A second reader** found the undoing complete, and one copy running in that script. But the agent's next start does run the second copy, as it would have before that fix, and the fleet then lists only the stale one
(`host/resume-not-taken-back.sh restart`, which is expected to fail). No fix for that has been tried. The script could not see that copy run, and now goes by the sizes of all of a QEMU's files.

**A tester** read the change to `resume-not-taken-back.sh`, and ran its plain case once, which passes. Its verdict is no weaker. Its set-up now takes a change in the size of any of a QEMU's files for a running guest.
