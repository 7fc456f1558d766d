# RQ1, RQ3. A move that failed undid a suspend or a resume

**Found by** the tester who checked a record of requests against the promises.

**Showed.** A suspend just after the source had opened its job failed the move, and the guest ran (RQ1). A suspend or resume after a guard had ended a frozen agent's stream was undone when that agent thawed (RQ3).

**Cause.** A move that never started only cancelled its job, at which libvirt resumes the guest. And a thawed agent went by the record in its memory, so it gave the guest back a second time.

**Fix.** Every such cancel pauses a suspended guest again, which runs for an instant. An agent that finds its guard's record leaves the guest's state alone, and repeats only the other steps.

**Test.** `libvirt/suspend-outlasts-failure.sh start` and `thaw`.
