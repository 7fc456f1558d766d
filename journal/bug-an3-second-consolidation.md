# AN3. A second `host consolidate` makes the first exit with 1

**Found by** the tester of [counted consolidations](counting-a-rebalance.md).

**Cause.** The second gave its own ID to a host that the first was still emptying.

**Fix.** A consolidation joins one that is under way, and has its ID.

**Test.** `a_consolidation_counts_a_host_as_emptied_only_if_its_vms_live`.
