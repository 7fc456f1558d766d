# R7-DR9. `rollout start` exits with 0 for a host that is back on its old kernel

**Showed.** It printed "1 of 2 hosts patched", and exited with 0. `rollout retry` said that no host was left to patch.

**Found by** an outside test of what the journal had admitted.

**Cause,** as read. `see_through` in `commands/rollout.rs` goes by the stage, and ignores `is_kernel_unchanged`.

**Open.** No fix has been tried yet.

**Test.** `fleet/same-kernel.sh` is expected to fail.
