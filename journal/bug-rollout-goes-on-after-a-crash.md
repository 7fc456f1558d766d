# R7-DR10. A rollout goes on after a patched host has crashed

**Showed.** Of 48 hosts, 22 were patched when the new kernel crashed one under its guests. The rollout gave that kernel to 10 to 12 more, and paused at the second crash.

**Found by** an outside test of what the journal had admitted.

**Cause,** as read. `EARLY_ACCIDENTS` in `relapses.rs` takes one crash in 20 patched hosts for an accident. That is as rollouts.md says, so a fix is a change of policy.

**Open.** No fix has been tried yet.

**Test.** `fleet/crashes-by-chance.sh` is expected to fail.
