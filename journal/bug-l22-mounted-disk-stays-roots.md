# L22. A disk whose only name is a mount stayed root's

**Showed.** In 4 of 99 moves of `decant-lab libvirt faults --seed 897301`, the disk belonged to root after libvirtd had been killed. Every move in the lab logged `cannot check who owns a disk`.

**Found by** [the independent check](independent-check.md).

**Cause.** The agent gives a disk back to QEMU's user when libvirt has taken it. Since af37a92 it reads the disk's real path from `/proc`, which adds ` (deleted)` for a file that has been mounted and then unlinked, as the lab's disks are. No file has that path. Ordinary files were not affected.

**Fix.** That word is taken off, unless some file does have that path. The inode is compared as before.

**Cost.** None.

**Test.** `l22_a_disk_whose_only_name_is_a_mount_…` in `vmm/tests/qemu/disks.rs`, which failed before. That seed then passed its first 50 moves, among them the 46th, which had failed, and gave a disk back three times.

**Second reader.** Saw the test fail without the fix. By reading, the file that is given back must still be root's, and have the recorded inode and path.
