# CT7. Removing a patched host made it `skipped`

**Showed.** A finished rollout went from "1 of 1 hosts patched" to "0 of 0".

**Found by** a tester of the fix for [CL15](bug-cl15-removed-from-rollout.md).

**Cause.** Such a host was filed with those that `--skip-patched` leaves out.

**Fix.** The rollout keeps it, as patched.

**Test.** `a_host_that_is_removed_after_its_patch_still_counts_as_patched`.
