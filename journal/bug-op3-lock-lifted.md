# OP3. A host that might still reboot stopped refusing `virsh start`

**Showed.** A hook exited with 255, or the store was put back while it ran. The lock went, a domain was started, and the patch's reboot killed it.

**Found by** the tester of the operator's tools.

**Cause.** The lock had its own idea of which hosts may reboot: only those with a drain, or in `Patching`.

**Fix.** It asks [the one function](may-reboot.md). A failed patch and an old store keep the lock until the host is uncordoned. It is also set again after a reboot that has started domains.

**Test.** `a_host_whose_patch_may_go_on_refuses_starts_until_it_is_uncordoned`, `an_old_store_lifts_no_start_lock_and_allows_no_second_hook`.
