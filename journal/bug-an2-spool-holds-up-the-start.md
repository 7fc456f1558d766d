# AN2. An agent does not start while the disk of its audit spool hangs

**Found by** the tester of the spool, with `fsfreeze`.

**Cause.** The spool was opened and allocated on the main thread.

**Fix.** Another thread does that, and the start waits a second for it at most. A spool that has its blocks is not written to.

**Test.** `mishaps::an_agent_starts_though_the_disk_of_its_audit_spool_hangs`.

**AN4,** beside it: a leader whose log and spool both hung refused every command, and went on with its rollout. It now leaves the lead, and clients pass it over (`fleet/deaf-leader.sh`).
