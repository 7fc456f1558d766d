# HA1. A guest that had run on its destination was given back if it was paused

**Showed.** The destination's agent died just after Finish. An operator resumed the guest, attached a disk and suspended it. The next agent killed it, and the source resumed its old copy.

**Found by** the tester of the handover.

**Cause.** An agent that had missed libvirt's events took a paused guest for one that had never run.

**Fix.** [Finish is the handover](finish-is-the-handover.md): the guest arrives with a seal that any resume breaks. If it is broken, the move completes, and the guest is left paused.
A first fix asked QEMU for its disks' counts of requests, and so missed a guest that had made none.

**Test.** `checks/findings/libvirt/ran-then-paused.sh`, also with `diskless`.
