# R7-XP6. A server that was lost in a block migration could never come back by a cold move

**Showed.** Nova recorded the lost server on the destination, and deleted all of it on the source. That host went on refusing to start it, so a later cold migration, evacuation or unshelve there failed.

**Found by** an outside test of the fixes.

**Cause.** Only a completed move lifted the source's bar, and a lost guest's move never completes.

**Fix.** Once the proxy's caller has deleted the definition and every copied disk, the source holds no more than after a completed move, and lifts the bar.
To lift it on the destination's word would also have removed the definition and the keys, which may be the only ones.
The answer now waits until the source has renamed its disks. In one run Nova deleted them first, it seems, and a missing disk is taken for one that is not mounted.

**Still open.** If the server has UEFI variables or a TPM, decant has set those and the definition aside, where Nova does not delete them. Its bar stays until `vm resolve --resume --local`. That rest has no test.

**Test.** `proxy/nova-deletes.py restarted` failed before.
