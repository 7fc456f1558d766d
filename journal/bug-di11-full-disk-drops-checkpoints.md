# DI11. A full disk dropped checkpoints in silence

**Found by** the tester of the disks.

**Showed.** A move off a full file system completed. The checkpoint was listed, and its bitmap was missing.

**Cause.** Bitmaps reach the destination by way of the image, where QEMU stores them as it gives up its disks. If it cannot, it only logs that.

**Fix.** QEMU lets go of each bitmap that it has stored. So the source asks for those that it still has, and fails the move if there is one. That covers shared disks and QEMU's stream too, which a look at the copied files would not.

**Cost.** One more monitor command in the pause, only for a domain with bitmaps. Such a domain does not leave a full disk until that has room for them.

**Test.** `a_move_fails_if_a_full_disk_has_no_room_…` in `lab/tests/lab/disks/kept.rs`.

**A tester** of the fix found that `copy_on_read` hid the bitmaps, since `query-block` then shows a filter. The image's own node is now asked, and the test's disk has that filter.
