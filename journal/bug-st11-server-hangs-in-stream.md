# ST11. A server that hung during QEMU's stream froze the guest

**Found by** the tester of storage.

**Showed.** The stream's pause flushed an idle disk, and waited for its server with the guest stopped.

**Cause.** The servers were asked only as the stream began.

**Fix.** They are asked all through it. QEMU chooses when to pause, so a server that is 200 ms late slows the stream to a crawl, and after 8 s fails the move. The engine asks again if its link took over 500 ms to drain. A server that stops in the last half second before a pause still holds that pause until it answers.

**Test.** `checks/findings/libvirt/network-disk-faults.sh hang by-stream`.
