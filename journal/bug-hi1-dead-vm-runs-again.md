# HI1. A dead VM was `running` again once its removed host was added

**Showed.** After `host remove a` the VM was `failed`. After `host add a` it was `running`.

**Found by** the tester who first read the controller's state.

**Cause.** The loss was worked out from the host's absence, and never stored.

**Fix.** A removal rewrites the entries of its host's VMs first. See [the design](what-the-store-knows.md).

**Test.** `a_vm_that_died_with_a_removed_host_…` in `fleet/src/state/status_tests.rs`, and `checks/findings/history/dead-vm-runs-again.py`.
