# R7-TL7, R7-TL8. A set-up that hangs raises TWO COPIES, and outlasts `--timeout`

**Showed.** Ceph held its requests, so a destination's QEMU hung as it opened the disk. `vm list` said `TWO COPIES` of that and of the real guest, and offered to destroy either (TL7). `vm migrate --timeout 10s` returned after 92 s (TL8).

**Found by** an outside test of clients and storage.

**Cause,** as read. While libvirtd is in Prepare, the agent seems to list the incoming QEMU as a domain that is `starting`, which the controller counts as a rival.
`commands/vm.rs` awaits `migrate_vm`, which answers only after Prepare, outside `Wait::on`.

**Open.** No fix has been tried yet.

**Test.** `storage/hung-set-up.py` is expected to fail.
