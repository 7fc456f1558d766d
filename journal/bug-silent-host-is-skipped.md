# R7-OP8. A silent host on its old kernel was skipped as patched

**Showed.** It had crashed into its old kernel behind a cut. The next rollout exited with 0.

**Found by** an outside test of the operator's tools.

**Cause.** `has_patch` believed the last report of a host that did not answer.

**Fix.** Only a host that answers is skipped.

**Test.** `a_silent_host_is_not_skipped_for_its_last_known_kernel`.
