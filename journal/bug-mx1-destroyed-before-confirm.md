# MX1. After a restore, a live VM was `failed`, and `vm destroy` exited with 0

**Showed.** A host that was added after the backup got a VM. With the store put back, that VM was listed as `failed` or `unknown`, and was said to be destroyed while it ran on.

**Found by** the tester of mixed releases.

**Cause.** The unconfirmed list of hosts was heeded only for a VM that was not listed at all.

**Fix.** Until `host confirm`, a VM that no host reports is `unknown`, and a destroy that kills no live copy exits with 3.

**Test.** `a_vm_that_may_be_on_a_host_that_an_old_store_lacks_…` in `fleet/src/state/reboot_tests.rs`.
