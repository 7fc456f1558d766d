# OP4 and HI13. A VM that was lost across a change of leader did not pause the rollout

**Showed.** With `--max-failures 0`, the rollout finished with 0 failures, and its report said "1 lost".

**Found by** the tester of the operator's tools, and the tester of the cluster's answers under faults.

**Cause.** Only a leader that had seen a move under way counted it, at its next step.

**Fix.** A loss is counted in the write that settles it. A move that others started gets an order once both its hosts report it, so it counts too. See [the design](what-the-store-knows.md).

**Test.** `a_lost_vm_is_one_failure_of_the_rollout_…` in `fleet/src/state/status_tests.rs`.
