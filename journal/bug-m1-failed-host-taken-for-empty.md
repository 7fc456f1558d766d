# M1. A host that once failed in a rollout was taken for empty

**Showed.** A host failed in a rollout, was mended, and took VMs. Later it was cordoned, and silent when a controller started. Its VMs were `failed`, and `vm start` booted a second copy.

**Found by** the reviewer of the controller, in the review of 1d217ea.

**Cause.** A host that was `Failed` and cordoned did not count as one that may hold unseen VMs. The mark outlived the uncordon, so any later cordon made that true again.

**Fix.** The exemption is gone. Only a host that is being patched is known to be empty, and not even that after an old store. The overview shows a failed host that is being drained as draining.

**Cost.** After a restart of the controller, a host that never came back from its patch blocks `vm start` until it is removed.

**Test.** `fleet/src/state/rollout_tests.rs`: `a_host_that_once_failed_in_a_rollout_is_not_taken_for_empty`.

**Second reader.** Read the fix and ran its reproduction again, and found nothing.
