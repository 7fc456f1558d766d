# W2. RAM that a source discarded as it exited was sent as zeros

**Showed.** With `discard='yes'`, QEMU punches out its RAM as it exits. In postcopy the agent went on serving the file. The move was `completed`, and the guest ran on zeros.

**Found by** the reviewer of the page path, in the review of 1d217ea.

**Cause.** A hole in a shared file was always believed.

**Fix.** Between the pause and the saving of the device state, the source notes each file's `st_blocks`; afterwards it clears the file's mtime. The note is an extended attribute, so a new agent has it too.
After every read, and before that is sent, it compares. If the blocks have fallen and the mtime is set, the pages are gone, and [the source says so](bug-c4-source-never-says-its-pages-are-gone.md).
Blocks alone would not do on a tmpfs, where the kernel may reclaim a page that was never written. Both figures change only when a punch ends, so the check first takes the inode's lock, by an `lseek`.
A VMM that exits and leaves its file alone still has its pages served.

Vetting also refused `discard='yes'`, until [that was found needless](big-vm-kinds.md).

**Cost.** Two system calls for each shared file and frame after the pause, and about six in the pause. A RAM file shows an mtime of 1970 until it is next written.

**Test.** The `w2_` tests in `engine/tests/engine/regions/missing.rs`, `engine/src/source/tests.rs` and `memory/tests/traps/regions.rs`; `checks/findings/pages/w2-discard.sh`.

**Second reader.** Went through the order of each read and its check, for pushes, fetches and holes, and found no way past it for a VMM that empties a whole file. The two tests in `source/tests.rs` fail when the note is ignored, or the footprint is taken after the save.

**A fault of the fix.** The paging test once failed with this cause, and its VM stayed. The comparison just after the save went by blocks alone, so a page that the kernel reclaimed during the save passed for a discard.
The mtime is now cleared before the save too (`w2_a_page_that_is_reclaimed_during_the_save_…`). If the VMM also writes to RAM as it saves, blocks alone still decide, and the VM stays.
A second reader read this change, and found nothing. A punch that ends after the footprint sets the mtime, and one that is under way holds the lock for which the footprint waits.
