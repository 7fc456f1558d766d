# OS1. Copying a raw file that ends within a block aborted QEMU

**Found by** [the soak of seeds](seeds-soak.md).

**Showed.** A move killed its guest: `Cannot get 'write' permission without 'resize': Image size is not a multiple of request alignment`. The disk was a raw file with `cache='none'`, its size was no multiple of 4 KiB, and the guest had discarded its first block.

**Cause.** QEMU finds a file's alignment by reading its start, and probes again as a mirror changes its graph. A hole takes any read, so QEMU assumes 4 KiB, and the size no longer fits. `virsh blockcopy` ends it in the same way.
A shared disk is probed again as either host takes it over, so neither could resume the guest. On NFS QEMU does not probe.

**Fix.** Such a disk, copied or shared, is refused before anything is done, by either carrier and in a dry run, with the command that rounds it up (`storage/marking.rs`).
It is refused whatever its first block holds, since the guest can discard that at any moment of the move.

**Test.** `files/odd-size.py`, and with `shared`.
