# O6. Final outcomes were gone after a restart of the controller

**Showed.** Once its hosts had rebooted or forgotten it, a new leader knew no such migration.

**Found by** the outsider's check, in the review of 1d217ea.

**Cause.** The outcome was in the store, but without the VM's name, and only moves that an agent reported were shown.

**Fix.** An outcome is stored with a summary of its move, and shown from that. The oldest are dropped first.

**Cost.** About 300 bytes more for each outcome. A move that is shown from the store has its sizes, times and downtime, and no other statistics. One that an earlier release stored has no VM's name.

**Test.** `fleet/src/state/status_tests.rs`: `an_outcome_is_still_told_once_its_hosts_have_rebooted_…`.

**Second reader.** Read the fix, and found nothing.
Its test fails if a move is not shown from the store.
