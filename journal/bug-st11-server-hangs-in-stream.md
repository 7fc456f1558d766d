# ST11. A server that hung during QEMU's stream froze the guest

**Found by** the tester of storage.

**Showed.** The stream's pause flushed an idle disk, and waited for its server with the guest stopped.

**Cause.** The servers were asked only as the stream began.

**Fix.** They are asked all through it. QEMU chooses when to pause, so a server that is 200 ms late slows the stream and sets its downtime goal to 1 ms, and after 2 s fails the move. A low bandwidth alone, for 8 s, failed: QEMU still sends 10 Mbit/s, and throttled the guest until that converged. The engine asks again if its link took over 500 ms to drain. A server that stops in the last half second before a pause, or the last 3 MiB of an idle guest's stream, still holds that pause until it answers.

**Test.** `checks/findings/libvirt/network-disk-faults.sh hang by-stream`.

**Still open.** That last half second, and an NBD server that has no room for the agent's connection (`network-disk-gaps.sh full`). Asking it through QEMU's own, by `qemu-io aio_read`, was tried on QEMU 10.0.
The guest ran on beside the hung read. But a failed move removes its blocker, and `blockdev-del` then waited for that read with the guest frozen. So the question causes the freeze that it was to avert.
