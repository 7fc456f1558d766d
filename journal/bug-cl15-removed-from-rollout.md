# CL15. A rollout exited with 0, and a host of it was in service unpatched

**Showed.** A silent host was removed, mended and added again. Neither the status nor the report named it.

**Found by** the tester of the clients, and as HI11 by the tester who checked the clients' record.

**Cause.** A removal took the host off the rollout's list, and left no trace.

**Fix.** It counts as skipped, with the cause, unless it was patched. That holds after the rollout's end too, so a removal hides no failure.

**Test.** `a_host_that_is_removed_before_its_patch_is_named_as_unpatched`.
