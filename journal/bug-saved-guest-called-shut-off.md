# A guest that was saved and restored was said to be shut off

**Found by** the tester of the handover.

**Cause.** A save on the destination ends a move as a shutdown does, and had the same words.

**Fix.** The warning says that someone saved the guest, and nothing of its state now.

**Test.** `libvirt/saved-on-arrival.sh`.
