# SK12. Zeros under an unflushed write, after a power cut

**Found by** [the seeds' soak](soaks-at-075b75e9.md), once. It is QEMU's behaviour, and the judge did not know of it.

**How it showed.** Eight blocks of a qcow2 disk read as zeros after its source had lost power. The disk had `copy_on_read`, and a snapshot had been committed in its copy ahead. Neither matters.

**The trace.** That seed passed when it was repeated, and its logs were gone. So the same guest ran on XFS with no agent at all, through snapshots, commits and power cuts. In the eighth round 12 blocks were zeros.
All lay under one write of 21 blocks, which no flush had covered. It began in the middle of a cluster that had been zeroed, and went on over two that held data.

**Cause.** The three clusters were neighbours in the file, so QEMU made one request of them. To fill the rest of the first, it zeroes the request's whole range by `fallocate`, and only then writes. A crash between the two leaves zeros, where a disk would have the old data or the new.
QEMU 7.2, 10.0 and 11.1 all show it, with no filter and no power cut:

    qemu-img create -f qcow2 z.qcow2 1M
    qemu-io -c 'write -P 1 0 128k' -c 'write -z 0 64k' z.qcow2
    qemu-io -c 'break write_aio A' -c 'aio_write -P 2 60k 36k' -c 'wait_break A' -c 'sigraise 9' blkdebug::z.qcow2
    qemu-io -c 'read -v 64k 16' z.qcow2       # zeros; ones without the `write -z`

No flushed write is lost unless the guest is overwriting it. That the soak's eight blocks had this cause is inferred from the same disk, file system and fault.

**The judge** had allowed zeros under every longer unflushed write to a disk with subclusters, which is the same step of QEMU's. It now has one rule for every qcow2 image that is not encrypted.
A block may read as zeros after a crash only under an unflushed write that begins or ends inside a cluster, or subcluster, which may have been all zeros since the last flush. That is stricter for subclusters, and looser for clusters.

**Wrong guesses.** A flush that skips the base after a pivot, and a read through the filter that races with a write.

**Test.** `test_a_crash_may_leave_zeros_only_under_an_unflushed_write_that_has_an_end_inside_a_blank_cluster` in `files/test-judge.py`.
