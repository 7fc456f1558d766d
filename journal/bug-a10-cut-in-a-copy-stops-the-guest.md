# A10. A cut in a disk's copy can stop the guest for 15 s

**Found by** the audit of what the documents admitted.

**Showed.** The destination's QEMU stood still as the copy began, and so did the guest, until the move failed.

**Cause.** The source's QEMU connects to the copy, and drains it, with its main lock held. And once a guest has outpaced its copy, each of its writes waits for that.

**Still open.** Letting the writes go on without the copy was tried on QEMU 10.0: `block-job-change` refuses to go back to `background`. What frees the guest is cutting the copy's connection, which fails the move, and [the timeouts](mirror.md) already do so.
Shorter ones would also fail each move whose destination takes that long for a flush, and each retry copies the whole disk again.

**Test.** `libvirt/disturbed-disk.sh copied`, which is expected to fail.
