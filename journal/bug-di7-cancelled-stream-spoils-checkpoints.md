# DI7. A cancelled stream spoiled a local disk's checkpoints

**Found by** the tester of the disks.

**Showed.** After a cancel of QEMU's stream, and a restart of the domain, its checkpoint had no bitmap.

**Cause.** `init_dirty_bitmap_migration` sets `skip_store` on each bitmap that it sends. Only two things clear that: activating an inactive node, and rolling back a transaction that removes the bitmap.

**Fix.** After a failed stream the source sends such a transaction, with an `abort`, for each bitmap (`disks/bitmap_storage.rs`). It changes nothing else, so it may be repeated or cut short.
Copying each bitmap to a new one of the same name would take two steps, and an agent can die between them.

**Test.** `a_checkpoint_outlasts_a_stream_that_is_cancelled` in `lab/tests/lab/disks/kept.rs`.

**A tester** of the fix found that an aborted `virsh migrate` leaves the same mark, which failed decant's next move. Each move now clears it as it begins.
