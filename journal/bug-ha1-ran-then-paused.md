# HA1. A guest that had run on its destination was given back if it was paused

**Showed.** The destination's agent died just after Finish. An operator resumed the guest, attached a disk and suspended it. The next agent killed it, and the source resumed its old copy.

**Found by** the tester of the handover.

**Cause.** An agent that had missed libvirt's events took a paused guest for one that had never run.

**Fix.** That agent asks QEMU for its disks' counts of requests, which no migration carries. If there are any, or the guest is being migrated on, the move completes, and the guest is left paused.

**Still open.** A suspended guest that has used no disk leaves no such trace, and is given back if it fails the checks of a new arrival.
Never giving one back would cost every guest that has not run and rightly fails those.

**Test.** `checks/findings/libvirt/ran-then-paused.sh`. With `diskless` it is expected to fail.
