# MX5. A waiting command gave the wrong exit code if 0.2.0 took the lead

**Showed.** `rollout start` exited with 0 though an unpatched host had been removed. `host consolidate` exited with 1 though it had emptied its host.

**Found by** the tester of mixed releases.

**Cause.** A leader of 0.2.0 drops a removed host from its rollout, and does not record which consolidation has emptied a host.

**Fix.** `rollout start` demands that every host that it began with is still listed.

**Test.** `fleet/waiter-under-an-old-leader.sh rollout`.

**Still open, with no attempt.** `host consolidate` still exits with 1. An empty host is no proof, since a VM may have been lost on its way. `fleet/waiter-under-an-old-leader.sh consolidate` is expected to fail.
