# The rests of XD1 and SK9. Writers that a move did not see

**Found by** a reading of the fixes of [XD1](bug-write-through-a-loop-is-undone.md) and [SK9](bug-write-to-a-volume-is-undone.md).

**How it showed.** Another program wrote to a local disk during its move. The move completed, and the guest read the earlier data.

| writer | why it was not seen | fix |
| --- | --- | --- |
| One whose file no process has, as with nfsd or LIO | Only opens and closes of a file were watched | fanotify is asked for writes too |
| A mapping whose descriptor is closed | The file closes only with the mapping. This was not known. | The search reads each process's shared mappings |
| AIO or a mapping on a device, closed by the next look | A device's closes did not count | They count, unless the device is a base |
| Another node of the device, open as the watch begins | The search went by the inode | It goes by the device's number |

**Cost.** Each write to a watched file raises an event, for as long as a move or a copy ahead lasts. A cached write of 4 KiB took 0.75 µs of CPU time for 0.38, in 300,000 writes.
A move now fails if another process has only opened a copied device for writing, as it did for a file. The control of `disks/written-in-a-move.sh` had allowed that, and now only reads. libvirt opens a domain's own volume so only as it labels it, which the move's job keeps out.

The soak itself kept its loop devices open for writing, by their nodes in `/dev`, and every move of a volume failed at first. It now opens them to read.

**What is left.** A device that is written through a node which was opened during the move, or by the kernel, as LIO and a mount do. fanotify watches nodes, not devices.
To compare again would have to fall in the pause. The device's own count of writes includes QEMU's, which the page cache merges and repeats. An exclusive open would show the kernel's holders, but also every volume group that a host has activated inside a guest's disk.

**Test.** `disks/written-unannounced.sh`, in four ways. The first stands in for nfsd, which was not run.
