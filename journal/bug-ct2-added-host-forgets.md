# CT2. A host that was added after a lost store was told to forget whom to start

**Showed.** The runbook was followed, and the domain stayed off.

**Found by** a tester of the fix for [OP8](bug-op8-restart-forgotten.md).

**Cause.** Only the hosts that the old store had were asked for their own lists.

**Fix.** Each host that is outdated is.

**Test.** `a_host_that_is_added_after_a_lost_store_keeps_its_list_of_domains_to_start`.
