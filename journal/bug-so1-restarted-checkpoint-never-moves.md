# SO1. A domain with a checkpoint of a shared disk could not move after a restart

**Found by** [the soak of a domain's files](files-soak.md), in most moves of such a domain, with no fault.

**Showed.** The move failed in Finish, with "unable to execute QEMU command 'query-block': Broken bitmap directory". The guest stayed.

**Cause.** [DI7's fix](bug-di7-cancelled-stream-spoils-checkpoints.md) has each move remove every bitmap in a transaction that is rolled back. QEMU rolls back its memory, but not the image: the directory of bitmaps is freed.
That came after Prepare, so the destination's QEMU had read the old directory's place, and the guest was then given that cluster. Only an image that QEMU has once closed has a directory, so no test saw it.

**Fix.** The transaction is made with the proof, before the destination opens the image, and only if that QEMU has ever migrated a bitmap.

**The first fix** made it every time. The image then listed no bitmap, so libvirt 12 had QEMU's stream carry them, and the source took that for a failure to store them. It now knows which ones the stream has carried.

**Test.** `checks/findings/libvirt/shared-checkpoints.sh moved`, by both carriers, and `aborted by-stream`.
