# HA6. After a snapshot and a save, the domain is defined with its old disk

**Showed.** The destination's agent died at the resume. The guest got a disk-only snapshot there, and was saved and restored. The next agent defined it with the base image.

**Found by** the tester of the handover.

**Cause.** Once the move's QEMU has ended, `Definer::after_pivots` takes it that no disk has changed.

**Fix.** None yet.

**Test.** `checks/findings/libvirt/saved-then-old-disk.sh`, which is expected to fail.
