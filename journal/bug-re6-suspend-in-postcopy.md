# RE6, RE7. A suspend or resume in postcopy was undone

**Showed.** `virsh resume` was told that the domain was running, and decant then paused it. A new agent resumed a guest that had been suspended.

**Found by** the tester who checked a record of domains under load.

**Cause.** The job was ended by a Confirm that resumes the guest. A new agent resumed whatever did not run.

**Fix.** For a suspended guest the job ends with its connection, and waiting calls go first. The record says whether the guest has been resumed.

**Test.** `checks/findings/libvirt/suspend-in-postcopy.sh`, and with `agent`.
