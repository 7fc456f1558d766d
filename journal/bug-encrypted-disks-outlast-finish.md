# R7-TL10. A move fails in its pause if its encrypted disks take over 40 s to open

**Showed.** A guest had 21 shared qcow2 disks that `qemu-img` had encrypted with its defaults. Each move paused it for 88 s, and failed. `virsh migrate` moved it with a pause of 48 s.

**Found by** an outside test of clients and storage.

**Cause,** as read. This is inferred. QEMU derives each key again as it activates an image, in 2 s. Finish has only `DEFAULT_TIMEOUT`, 40 s, and the source must then activate them all too. Prepare takes as long as Finish, and so could foretell it.

**Open.** No fix has been tried yet.

**Test.** `storage/many-encrypted-disks.py` is expected to fail.
