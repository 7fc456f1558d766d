# AR6. A move that ended in precopy left its spare bitmaps

**Found by** the tester of arrivals.

**Showed.** After a cancel of the engine's move, the running guest's QEMU still had `decant-spare-NAME` for each checkpoint.

**Cause.** [The spares](bug-so2-give-back-spoils-checkpoints.md) are made as the move begins, but only the steps that resume a paused guest removed them.

**Fix.** A move that never paused its guest removes them too.

**Test.** `checks/findings/libvirt/shared-checkpoints.sh cancelled`.
