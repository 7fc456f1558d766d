# H29. A held copy whose resume failed once stayed `held`

**Showed.** A VMM did not answer in time for `vm resolve --resume`. The copy was then listed as "resolved, and is resuming" until the command was repeated or the agent restarted, whether or not its guest ran.
A copy that a new agent resumes because the record of its move is lost goes the same way.

**Found by** a tester of the state machines, who read the agent; a developer reproduced it.

**Cause.** Only the command, and the agent's start, tried to resume.

**Fix.** The agent tries again each second, with one thread for each such copy.

**Cost.** A guest can resume after `vm resolve --resume` has failed, as it could at the agent's next start.

**Test.** `h29_…` in `agent/tests/committed`.

**A tester** of the fix found that it can run a second copy: if `vm resolve --resume` fails on a frozen QEMU, and the removed destination is then added again with the guest running, the source resumes all the same once it thaws, and cannot be discarded meanwhile (`host/resume-not-taken-back.sh`, 3 of 3, on storage whose locks do not reach). A copy that had been destroyed, or had moved on, was not resumed.
