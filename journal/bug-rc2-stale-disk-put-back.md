# RC2. A stale disk was put back after a passed-on postcopy

**Found by** a tester who cut either host's power in such a postcopy.

**Cause.** For the source, [SO3](bug-so3-passed-on-leaves-a-stale-disk.md). A destination that had rebooted had no domain, which passed for proof that the guest had never run there.

**Fix.** Absence proves nothing once the guest has been paused on its source.

**Test.** `an_ended_copy_that_was_in_postcopy_gets_nothing_back_for_its_absence_elsewhere`.
