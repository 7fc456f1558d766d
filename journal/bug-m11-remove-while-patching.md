# M11. `host remove` and `host add` ran a second hook beside the first

**Showed.** A host was removed while its hook ran, and came back open and due.

**Found by** the reviewer of the controller, in the review of 1d217ea.

**Cause.** `remove_host` did not look at the rollout.

**Fix.** A host that is being patched cannot be removed, and a removed host leaves the rollout's list.

**Cost.** A host that dies in its patch can be removed only after its timeout.

**Test.** `fleet/src/state/rollout_tests.rs`: `a_host_that_is_being_patched_is_not_removed_…`.

**Second reader.** Read the fix and ran its reproduction again, and found nothing.
