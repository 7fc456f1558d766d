# R7-PG3. A move killed a vhost-user disk that had several requests in flight

**Found by** an outside test of pages, with eight readers on a qemu-storage-daemon that serves 40 requests a second. The move failed, and no read ever returned again. The lab's guest has one request at a time.

**Cause.** The daemon answers `GET_VRING_BASE` at once, and closes the queue's eventfd. At its first [late request](big-vm-kinds.md#late-requests) it cannot signal the guest, marks the device as broken, and completes no other. A plain `virsh suspend` does the same.

| option | why not, or why |
| --- | --- |
| Refuse that daemon | No such disk would move. |
| Refuse a queue that is seen to be deep | The guest can fill it a moment later. |
| A command that stops the vCPUs before the pause | QEMU's stream picks its own pause. A frozen agent would leave the guest standing. |
| **A handler in QEMU that runs at each stop** | QEMU has stopped the vCPUs by then, and has not touched a queue. It serves both carriers, and a tenant's suspend during the move. |

We had turned such a hook down for its stale pointers. This one keeps none: it walks QEMU's objects at each stop, under the big lock.

**Fix.** `qemu_log/drain.h`. While a session asks for it, a stop waits until each queue's used index has reached its available one: 2 s at most for one completion, and 6 s for all. It first kicks the queue, since a vCPU can stop between a request and its kick.
What is left after that is late, and is handled as before.

**Cost.** Twelve more of QEMU's symbols, which 7.2, 10.0 and 11.1 have. QEMU's stream now loads the library too, for a domain with a vhost-user disk or virtiofs. The find's guest is paused for 330 ms by the engine, and 480 ms by the stream.

**Still open** under QEMU's stream where the library cannot be loaded, and for storage that stalls for 2 s just at the pause.

**Test.** `backends/requests.sh many`, by both carriers. With `never` it is expected to fail.
