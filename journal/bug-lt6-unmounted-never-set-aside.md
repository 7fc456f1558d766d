# LT6. A stale disk that is mounted late bars the return of its guest

**Showed.** The source lost power after the commit, and its agent was back before the disk's file system. The old file kept its name, and the doctor did not list it.

**Found by** the tester of the latest fixes.

**Cause,** by reading. `finish_departure` drops the record of a file that it cannot find.

**Open, with no attempt yet.**

**Test.** `libvirt/unmounted-never-set-aside.sh` is expected to fail.
