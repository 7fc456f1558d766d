# LT6. A stale disk that was mounted late barred the return of its guest

**Showed.** The source lost power after the commit, and its agent was back before the disk's file system. The old file kept its name, and the doctor did not list it.

**Found by** the tester of the latest fixes.

**Cause.** `finish_departure` dropped the record of a file that it could not find.

**Fix.** Such files stay in a record of their own, and each survey and each arrival looks for them again (`disks/left_behind.rs`). One that has turned up is set aside, if it is the same file and no domain names it.

**Test.** `libvirt/unmounted-never-set-aside.sh`.
