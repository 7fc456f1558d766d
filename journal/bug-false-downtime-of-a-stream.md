# R7-TL5. The downtime of QEMU's stream leaves out the disks' drain

**Showed.** A guest had 100 MiB of writes queued for an NBD disk. It stood still for 4.4 s, and its downtime was given as 66 ms. The engine gives the right figure.

**Found by** an outside test of clients and storage.

**Cause,** as read. `Stream::collect` times the pause from libvirt's record of QEMU's `STOP`. That event seems to come only after the vCPUs have stopped and the disk has drained.

**Open.** No fix has been tried yet. QEMU's own `downtime` should include that time.

**Test.** `storage/false-downtime.py` is expected to fail.
