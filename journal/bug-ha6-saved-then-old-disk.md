# HA6. After a snapshot and a save, the domain is defined with its old disk

**Showed.** The destination's agent died at the resume. The guest got a disk-only snapshot there, and was saved and restored. The next agent defined it with the base image.

**Found by** the tester of the handover.

**Cause.** The definition was written last, with the images that the move's QEMU had by then. Once that had ended, no disk seemed to have changed.

**Fix.** [Finish is the handover](finish-is-the-handover.md), and writes the definition. libvirt itself then gives it the snapshot's image.

**Test.** `checks/findings/libvirt/saved-then-old-disk.sh`.
