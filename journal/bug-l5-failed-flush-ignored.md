# L5. The engine ignored a flush that failed in the pause

**Showed.** With libvirt's default cache mode and a full file server, the move completed, and a write that the guest had completed was gone.

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea.

**Cause.** Neither `stop` nor `xen-save-devices-state` reports the result of its flush.

**Fix.** After Suspend, QEMU is asked for a `blockdev-snapshot` of each writable disk onto an overlay that does not exist. It flushes first and reports a failure; any answer but the missing overlay fails the move. An `fdatasync` by the agent was ruled out: the kernel reports a lost write-back once, so the drain's next attempt would have succeeded. QEMU remembers. decant's own QEMUs and the fallback use QEMU's migration, which checks already.

**Cost.** One monitor command in the pause for each writable disk. A guest that has lost a cached write cannot move until it is restarted.

**Test.** `libvirt/failed-flush-twice.sh` in `checks/findings`.

**Second reader.** The test passes under QEMU 11.1 too. With `cache='unsafe'` QEMU ignores the flush, and `failed-flush.sh` lost the write again; such a disk now bars a move unless it is copied (`a_disk_that_ignores_flushes_…`). The test's second move now waits until both hosts have cleared up after the first.

**Third reader.** `failed-flush-twice.sh` asserts what it did.

Since [L6](bug-l6-guest-moved-onto-another-disk.md)'s last fix, both scripts list their stand-in for NFS in `vouched_directories`, or the move would be refused before any flush. Their assertions are unchanged.
