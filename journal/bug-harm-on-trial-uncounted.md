# R7-DR6. Guests died or stopped on a patched host, and the rollout exited with 0

**Showed.** Two crashes on a host on trial did not count, even with `--max-failures 0`. A guest that KVM had stopped never counted.

**Found by** an outside review of the design.

**Cause.** The count of crashes left hosts on trial to the trial, which wanted three. Neither looked at stops.

**Fix.** One count covers every patched host. A stop counts once it has lasted 5 s, and the rollout does not finish while one is about to count. The store has the stops that were counted, so that any leader counts each once.
The first fix counted every pause but a few. An outside test showed a dump and a snapshot's revert pausing a healthy rollout, so now only a short list of faults counts.

**Test.** `a_guest_that_crashes_on_a_host_on_trial_counts`, `a_guest_that_stays_stopped_on_a_patched_host_counts_once_unless_its_owner_did_that`.
