# CN7. One silent connection of a disk's copy keeps a guest paused for 30 s

**Found by** the tester of the clients and connectors.

**Showed.** Under QEMU's stream, one TCP flow was dropped once the disks were in step. QEMU paused the guest, and libvirt waited for the copy. The engine gives up after 10 s.

**Cause.** The source's machine takes a stream for precopy until it has ended, so only its limit of 30 s applied.

**Still open.** One fix was built and run. Once a stream had sent nothing for 2 s, the agent asked libvirt whether the guest was paused for it, and the limit of a pause then applied.
The guest still stood for 30.0 s, in 2 runs of 2. We infer that QEMU waits for the copy as it stops its devices, before it reports the pause, and that the agent's query waits with it.
A limit of 10 s on an unanswered query was not tried: it would also fail a sound move whenever libvirtd is slow. The relay could instead end a connection whose packets go unacknowledged for that long.

**Test.** `files/silent-copy.py proxy-stream` is expected to fail.
