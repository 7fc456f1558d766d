# VU1. A vhost-user backend that hangs unseen freezes its guest

**Found by** reading QEMU's `vhost.c`, as [the engine took these domains on](big-vm-kinds.md).

**Cause.** QEMU talks to a backend under its big lock, with no time limit: as the dirty log starts and stops, and at the pause. Its own migration does the same.
The agent first watches the backend's queues, but an idle one that hangs looks like an idle one that works.

**Still open.** Only QEMU can ask the backend anything, since a second connection is not served. A stopped process could be told from its state, but a real hang could not.
The guest goes on once the backend answers. If the backend is killed instead, a QEMU that lacks the fix of July 2025 aborts as its log fails to start: 7.2 did, with a card.
The engine's library catches that abort. Under QEMU's own stream nothing does, and the guest is lost, as it would be under `virsh migrate`.

**Ways to probe it that do not work.** These are from QEMU's sources, 7.2 to 11; none was built.

| way | why not |
| --- | --- |
| Kick a queue, and see whether its eventfd is read | QEMU reports a queue's `kick`, but never sets that field. A backend that polls never reads it. |
| Send a message on a copy of QEMU's socket | QEMU could take the reply for its own. A message with no reply changes the backend's state. |
| Signal every eventfd, and see whether the backend runs | The socket's peer is often libvirtd, or a parent that only waits. An idle process would then block a drain. |
| Shut the socket once QEMU has waited too long | It is what killing the backend does. A virtiofsd that was only slow would be lost for good. |

**Test.** `libvirt/idle-backend-hangs.sh` is expected to fail.
