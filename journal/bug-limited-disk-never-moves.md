# R7-TL4. A busy guest whose disk has an I/O limit cannot move

**Showed.** A guest kept 100 MiB of writes queued behind an `<iotune>` of 8 MiB/s. They completed steadily, and every move failed with "a disk request does not finish". `virsh migrate` moved it in 0.7 s. On a local disk with `io='native'`, 30 MiB/s was enough.

**Found by** an outside test of clients and storage.

**Cause,** as read. `await_completions` wants as many completions as were in flight, within 8 or 10 s, and counts no progress. Each of a move's drains also lets the backlog past the limit, and QEMU then holds all writes until that debt is paid.

**Open.** No fix has been tried yet.

**Test.** `storage/limited-disk.py` is expected to fail.
