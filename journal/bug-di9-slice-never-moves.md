# DI9. A local slice with an offset never moved

**Found by** the tester of the disks.

**Showed.** The dry run passed, and the move failed in Prepare.

**Cause.** The new file had the guest's size, and no room for the offset.

**Fix.** The destination lengthens the file by the offset in the XML. Two disks in one file, and a slice that is not raw, bar the move, in the dry run too.

**Test.** `a_slice_that_begins_within_its_file_is_copied` in `lab/tests/lab/disks/kept.rs`.
