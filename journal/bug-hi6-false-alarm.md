# HI6. A store that was never lost was called lost

**Showed.** A host came back after 260 changes of leader, and every boot was refused until `host confirm`.

**Found by** the tester of the cluster's answers under faults.

**Cause.** The oldest of 256 gaps between terms were merged, and so covered the terms between them.

**Fix.** Each term that has ended has a record of its first and last revision. The merged gaps are still written, for f0f1ece6. See [the design](what-the-store-knows.md).

**Cost.** About 60 bytes in the store for each change of leader, for good.

**Test.** `fleet/src/store/lineage.rs`, and `checks/findings/history/false-alarm.py`.
