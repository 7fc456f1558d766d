# A write through a loop device was undone by a move

**XD1.** Found by an outside test of disks.

**How it showed.** After a copy ahead, an operator attached a loop device to a running guest's disk and wrote through it. The seed stayed fresh, and after the move the guest read the old data.

**Cause.** `losetup` hands the open file to the kernel and exits. No close is reported until the detach, and no process holds the file.

**Fix.** The search for writers also reads the backing file of each loop device that is not read-only.

**Cost.** A move fails while such a device is attached. [A later fix](bug-unannounced-writers.md) sees nfsd and LIO.

**Test.** `disks/written-through-a-loop.sh`.
