# An upload during a move by QEMU's stream was undone

**XD2.** Found by an outside test of disks.

**How it showed.** `virsh vol-upload` wrote to a part of a disk that the stream had copied. The move completed, the guest read the old data, and `host clean` removed the only copy of the new.

**Cause.** Only the engine's mirror watched for other writers.

**Fix.** The stream has the same watch. It is asked while the stream runs, and once more before the commit.

**Cost.** A helper process, and a search of `/proc`, for each stream that copies disks.

**Test.** `disks/written-in-a-move.sh file by-stream`, and its control.
