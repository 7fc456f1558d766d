# R7-XP7. After a guest was taken back, the proxy told Nova to delete its disk

**Showed.** A source's QEMU died behind a cut, so the call stayed open. An operator took the guest back with `vm resolve --resume --local`, and started it. When the link came back, the destination's word ended the call with `COMPLETED`, and Nova deleted the source's files.

**Found by** an outside test of the fixes of [CL2](bug-rollback-deletes-newest-disk.md) and [CL11](bug-controller-fails-call-of-moved-guest.md).

**Cause.** Taking a guest back left no verdict. A first fix looked for a later QEMU on the source, and so missed a guest that had been shut off again.

**Fix.** Recovery keeps the verdict `resumed` before it gives the guest back, so the call fails at once, and Nova rolls back. A controller's word that the guest has arrived is kept too, and ends the call before anyone would take it back.

**Cost.** None.

**Test.** `proxy/nova-deletes.py taken-back` failed before.
