# R7-CL2. Nova's rollback deleted the newest disk of a guest that was lost in postcopy

**Showed.** A block migration was forced into postcopy, the guest wrote on the destination, and the source's QEMU was killed. The poll said `FAILED`, and Nova deleted the destination's directory, with 72 confirmed writes.

**Found by** an outside test of the clients, which replayed Nova's clean-up.

**Cause.** A lost guest got the same answer as one that had stayed.

**Fix.** The call fails, and the poll says `COMPLETED`, so Nova records the host that has the newest disks. Without that host's word the poll gets an error, and Nova deletes nothing. [The options.](what-the-proxy-tells-nova.md#a-lost-guests-disks)

**Cost.** Nova lists such a migration as completed. A destination has a new word, `lost`. A source of 0.4.0 takes it for silence, so its call waits for an operator where it used to fail.

**Test.** `proxy/nova-deletes.py lost` failed before. It also starts the server again.
