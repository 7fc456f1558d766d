# VU1. A vhost-user backend that hangs unseen freezes its guest

**Found by** reading QEMU's `vhost.c`, as [the engine took these domains on](big-vm-kinds.md).

**Cause.** QEMU talks to a backend under its big lock, with no time limit: as the dirty log starts and stops, and at the pause. Its own migration does the same.
The agent first watches the backend's queues, but an idle one that hangs looks like an idle one that works.

**Still open.** Only QEMU can ask the backend anything, since a second connection is not served. A stopped process could be told from its state, but a real hang could not.
No data is at risk: the guest goes on once the backend answers or ends.

**Test.** `libvirt/idle-backend-hangs.sh` is expected to fail.
