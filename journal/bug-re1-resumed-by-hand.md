# RE1. The source was resumed after the guest had run on its destination

**Showed.** The destination's agent died just after Finish. An operator resumed the guest there, and then destroyed or migrated it. The move said `stayed`, and two copies ran.

**Found by** the tester who checked a record of domains under load.

**Cause.** A QEMU that was gone with no record of decant's own resume counted as never having run.

**Fix.** Finish is recorded first, and libvirtd keeps its connection, so that the agent's death no longer ends that QEMU. An agent that is there follows libvirt's events.
One that finds the QEMU gone gives the guest back only if libvirt has logged that it gave up the migration. Otherwise the move is in doubt, and the source is held.
A resume blocker would need no log, but nothing can add one before Finish, and any call that waits comes first after it.

**Test.** `checks/findings/libvirt/resumed-by-hand.sh`.
