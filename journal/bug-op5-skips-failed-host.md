# OP5. `--skip-patched` left out a host that had failed under 39a7c91

**Showed.** The host ran the new kernel, and its hook had failed. After the upgrade a rollout skipped it, and exited with 0.

**Found by** the tester of the operator's tools.

**Cause.** That release stored no `has_bad_patch`, and nothing else was asked.

**Fix.** Such a record gets the flag as it is loaded.

**Test.** `a_host_that_failed_its_patch_in_a_store_of_39a7c91_is_not_skipped_as_patched`.
