# SO2. A guest that was given back lost the checkpoints of its shared disks

**Found by** [the soak of a domain's files](files-soak.md): a `virsh snapshot-create-as` got in on the destination just after Finish, so that gave the guest back.

**Showed.** The guest ran on at its source. Its next incremental backup failed with "missing or broken bitmap".

**Cause.** Before the resume the destination activates the disks, which marks their bitmaps as in use in the image. If its QEMU then dies or is killed, the source loads them as inconsistent, for good.

**Fix.** As a move begins, the source copies each bitmap to one that is not persistent, which QEMU keeps through the handover. If the guest stays, that spare replaces an inconsistent bitmap (`disks/bitmap_storage/spares.rs`).
To end the destination's QEMU gently would not have covered its crash, or a power cut.

**Cost.** Three more monitor commands before precopy, and each bitmap's memory once more during the move: 2 MiB for a TiB of disk. Nothing in the pause.

**Test.** `checks/findings/libvirt/shared-checkpoints.sh given-back`, by both carriers.
