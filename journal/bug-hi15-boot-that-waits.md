# HI15. A boot that waited on its host was in no report, so its name was booted again

**Showed.** A host's storage stalled in a boot, and the controller restarted or lost sight of the host. A second `vm start` gave two copies.

**Found by** the tester of the cluster's answers under faults.

**Cause.** The boot was only in its leader's memory, for 8 s at most. The agent listed nothing until it had opened the VM's files.

**Fix.** The stored boot keeps its name, its room and its group until its host answers, reports with no command under way, or is removed. The agent also lists the VM as `starting` from the first, for a controller of f0f1ece6 and for a store that was put back. See [the design](what-the-store-knows.md).

**Test.** `fleet/src/state/boots.rs`, and `checks/findings/history/boot-that-waits-for-storage.py`.
