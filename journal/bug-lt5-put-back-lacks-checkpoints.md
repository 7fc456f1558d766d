# LT5. A UEFI guest is put back without its checkpoints

**Showed.** Its source lost power in the pause. The definition came back, and the bitmaps were sound, but libvirt listed no checkpoint.

**Found by** the tester of the latest fixes.

**Cause,** by reading. A definition that is set aside is undefined with its checkpoints, which nothing saves.

**Open, with no attempt yet.**

**Test.** `libvirt/put-back-lacks-checkpoints.sh` is expected to fail.
