# R7-SK2, R7-SK5. A disk with `copy_on_read` cannot move after a resize or a pivot

**Showed.** After `virsh blockresize` had grown it, each move failed with "one of its disks has been resized" (SK2). After `virsh blockcopy --pivot` under libvirt 9.0, each was refused for "a file open that its XML does not name" (SK5).

**Found by** [the seeds' soak](seeds-soak.md).

**Cause,** as read. The resize acts on the format's node, and the filter above it keeps its old length. After the pivot, libvirt seems to leave the old image open.

**Open.** No fix has been tried yet.

**Test.** `disks/changed-under-a-filter.sh` is expected to fail.
