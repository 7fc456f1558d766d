# R7-SD1, R7-LM5. Stopping the NBD server beside a block job hung QEMU

**Found by** outside tests of seeds and of limits. A plain move of a busy disk with an I/O thread hung QEMU 10.0 for good, within 27 moves. So did a tenant's `blockcopy` during a copy ahead.
With no I/O thread, a guest on a slow link stood still for 8 to 44 s as its seeding ended.

**Cause.** The seeding released the mirror, and then stopped QEMU's NBD server. As an export goes, QEMU tries to give the disk back to its main thread. Before 10.1 it drains the job for that while it holds the graph's lock, which the job waits for.
Any QEMU also drains all requests then, and the mirror had 16 MiB in flight.

**Fix.** `storage/nbd_server.rs` asks for QEMU's jobs before a server starts or stops, or an export goes. The only job that may be there is the mirror, while the seeding that asks holds it.

| who | now |
| --- | --- |
| A move | Stops the server while the mirror is still held. The seeding's model checks that. |
| A failed move | Ends its mirror first, and then sweeps. |
| A sweep | Leaves the server until the tenant's job has ended. The next survey tries again. |
| A copy ahead | Holds no job of libvirt's, so a tenant's job can start just after that question. Before QEMU 10.1, a disk with an I/O thread is therefore not copied ahead. |

Guests on a slow link then still stood for up to 7 s. Their writes were waiting for their copies, while an older move kept theirs off the link. Such a move now goes ahead of others, as a suspended guest's does.

Four runs then had longest stops of 1.4, 2.3, 2.7 and 6.9 s, on a busy machine. In the two that were traced, the longest fell where two such moves overlapped, and the younger waited. Its write also queues behind the mirror's 16 MiB, since the buffer is chosen before the seeding has measured the path.
It is now [chosen at the mirror's start](bug-small-writes-on-a-slow-path.md).

An export on a filter node of decant's own was considered. That node must go in the end too, by the same path.

**Cost.** Under QEMU 8.2.3 to 10.0, such a disk is copied in its move, and not ahead of it.

**Test.** `disks/export-beside-a-job.sh`, whose three cases each fail without the fix.
