# AR4. No domain could leave a host whose `/var` was full

**Found by** the tester of the handover's fixes. The move fails, and the guest stays.

**Cause.** The source syncs a record of what it must tidy after a power cut, and has no room for that. A transient domain needed none until its disks were put back too.

A disk that filled during a move was worse: the move went on with no start blocker, or with its record in `/run`. After a power cut the guest could then start on its old disks.

**Fix.** The agent keeps a file of 16 MiB, and gives up part of it whenever one of a departure's writes finds no room (`disks/reserve.rs`). If even that fails, so does the move, and the guest stays.
The first version still failed in the pause, since QEMU writes the devices' state to `/var` too. Room is now made for that.

**Still open** if root has used the blocks that ext4 keeps for it: all of the reserve was given up, and QEMU's user still had no room. The engine then refuses before the pause, and only QEMU's stream moves the domain.
A pipe would need no room, but QEMU would wait at it for ever if the agent died.

**Cost.** One `statvfs` in the pause.

**Test.** `libvirt/lost-with-local-disk.sh power-cut unattended full`. With `30` after that, it is expected to fail.
