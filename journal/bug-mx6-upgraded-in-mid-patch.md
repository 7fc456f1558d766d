# MX6. A host that was upgraded in mid-patch was open to starts

**Showed.** A host was handed over with 0.2.0, and came back from its patch's first reboot with this release and an autostarted domain. It refused no start, and after a restore of the store it was sent a VM.

**Found by** the tester of mixed releases.

**Cause.** A host with domains was locked only if its agent had a record of the drain, and 0.2.0 keeps none. The new agent then said that it was never drained.

**Fix.** The controller has a host locked whenever its patch may go on, and the agent allows that beside domains that merely run. The lock writes the record.

**Test.** `a_host_that_is_upgraded_in_mid_patch_…` in `fleet/src/state/reboot_tests.rs`.

**Ended** with [the support for 0.2.0](one-release-back.md).
