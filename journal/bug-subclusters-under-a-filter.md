# SK4. A move aborted QEMU 7.2, if a disk had subclusters and `copy_on_read`

**Showed.** One move in three ended the source's QEMU with `skip_bytes < pnum`.

**Found by** the soak of local disks.

**Cause.** The mirror reads through the filter, and such a QEMU mishandles a read that begins in mid-cluster. That 8.2 is the first without this was read, and not run.

**Fix.** The move and its dry run are refused.

**Test.** `disks/subclusters-under-a-filter.sh`.
