# CH7. A disk that was set aside stayed so, if it was not mounted at the verdict

**Found by** the tester of the fixes to copied chains and set-aside files.

**Showed.** Both hosts lost power in the pause, and the source set the disk aside. It rebooted again, and heard that the guest had never run before the disk's file system was mounted. The only copy kept its `.decant-old` name, and the doctor offered `rm` for it.

**Cause.** `put_back_disks` took a file that it could not find for one that an operator had seen to, and dropped the record. [LT6](bug-lt6-unmounted-never-set-aside.md) was the same mistake in the other direction.

**Fix.** While a file is under neither of its names the record stays, as `UUID.owed`, and each survey and each arrival looks again (`disks/left_behind.rs`). The doctor warns that such a file may be the only copy. The domain's next departure drops the record, so that no older file takes the place of a newer one.

**Test.** `libvirt/unmounted-never-put-back.sh`, which failed before.
