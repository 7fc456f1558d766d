# TC5. A move's end never came while `/var` was full

**Found by** an outside test of the whole cluster, in which a log kept the root file system full. The source never ended its QEMU, so its host was never drained. A destination's move stayed `postcopy-active`. Both ended once there was room.

**Cause.** The lock on a definition is a directory, which takes a block. Neither it nor the file of a refused definition drew on [the reserve](bug-ar4-full-var-bars-a-departure.md).

**Fix.** Both do now. It costs nothing.

**Left.** The reserve holds blocks and no inodes, so no domain can leave a host whose `/var` has no inode left. That is part of the known issue AR4. No fix has been tried yet, and `libvirt/no-inode-left.sh` is expected to fail.

**Test.** `libvirt/full-at-the-end.sh`.
