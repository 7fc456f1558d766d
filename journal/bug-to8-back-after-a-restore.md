# TO8. After a restore, `rebalance back` exited with 0 with VMs on the wrong hosts

**Showed.** etcd was restored from a snapshot made before a rollout. `rebalance back` then sent VMs to hosts that they had only passed through.

**Found by** the tester of the operator's tools.

**Cause.** The history had a gap, so a later move's source passed for a VM's origin.

**Fix.** As for [HI5](bug-hi5-report-hides-a-gap.md): `rebalance back` refuses a period that begins before the gap. See [the design](what-the-store-knows.md).

**Test.** `a_report_says_that_an_old_store_lacks_moves_…` in `fleet/src/state/end_tests.rs`.
