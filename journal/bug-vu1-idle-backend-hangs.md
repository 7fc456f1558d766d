# VU1. A vhost-user backend that hangs unseen freezes its guest

**Found by** reading QEMU's `vhost.c`, as [the engine took these domains on](big-vm-kinds.md).

**Cause.** QEMU talks to a backend under its big lock, with no time limit: as the dirty log starts and stops, and at the pause. Its own migration does the same.
The agent first watches the backend's queues, but an idle one that hangs looks like an idle one that works.

**Still open.** Only QEMU can ask the backend anything, since a second connection is not served. A stopped process could be told from its state, but a real hang could not.
The guest goes on once the backend answers. If the backend is killed instead, a QEMU that lacks the fix of July 2025 aborts as its log fails to start: 7.2 did, with a card.
The engine's library catches that abort. Under QEMU's own stream nothing does, and the guest is lost, as it would be under `virsh migrate`.

**Test.** `libvirt/idle-backend-hangs.sh` is expected to fail.
