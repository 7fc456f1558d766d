# R7-FD8. Bitmaps that are too big are found only in the pause

**Showed.** A local disk of 4 TiB had 18 checkpoints, and 128 scattered writes since. The dry run passed. Each move copied the disk, paused the guest, and failed with "they take over 128 MiB".

**Found by** an outside test of users' set-ups.

**Cause,** as read. `read` in `storage/images/bitmaps.rs` counts only in the pause. `query-named-block-nodes` gives a bound beforehand.

**Open.** No fix has been tried yet.

**Test.** `disks/many-checkpoints.sh` is expected to fail.
