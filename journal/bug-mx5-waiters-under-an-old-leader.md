# MX5. A waiting command gave the wrong exit code if 0.2.0 took the lead

**Showed.** `rollout start` exited with 0 though an unpatched host had been removed. `host consolidate` exited with 1 though it had emptied its host.

**Found by** the tester of mixed releases.

**Cause.** A leader of 0.2.0 drops a removed host from its rollout, and does not record which consolidation has emptied a host.

**Ended** with [the support for 0.2.0](one-release-back.md). No older controller leads after a newer one.

**Test.** `fleet/older-controller.sh`.
