# LT5. A UEFI guest was put back without its checkpoints

**Showed.** Its source lost power in the pause. The definition came back, and the bitmaps were sound, but libvirt listed no checkpoint.

**Found by** the tester of the latest fixes.

**Cause.** A definition that is set aside is undefined with its checkpoints, which nothing saved.

**Fix.** Each is saved beside the definition, and put back with it (`disks/aside_definition.rs`). The note of what to put back is now written before the undefine, so a crash between the two loses neither.

**Test.** `libvirt/put-back-lacks-checkpoints.sh`.
