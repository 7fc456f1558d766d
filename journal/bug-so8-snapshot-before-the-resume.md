# SO8. A snapshot before the resume was undone

**Found by** [the soak of a domain's files](files-soak.md). 4f8810de has it too.

**Showed.** `virsh snapshot-create-as --disk-only` succeeded on the destination between Finish and the resume. The guest then went back to its source, which had no such snapshot, and wrote on in the layer that it was to freeze.
If the source's QEMU had died meanwhile, the destination offered the guest back for ever.

**Cause.** The check before the resume took the new overlay for an unproven file.

**Fix.** Once that check has refused, the destination asks libvirt which disks have a new top since Prepare, accepts their new files, and checks again. The proven images must still be open, at their paths.
A move with no such command makes no more calls. No job can close the window, since a job bars the resume too.

The soak later met a second window, in one move of 320. The check of a shared disk's bitmaps lists the disks, and then asks QEMU about their images. A snapshot between the two left the listed image read-only,
so its bitmaps seemed missing, and the guest went back. A bitmap now counts if it is sound in the proven image, wherever that is in the chain.

**What is left.** A guest that is given back for another cause, such as its QEMU's death, still loses such a snapshot. It has never run on the overlay, so no write is lost.
A destination whose check keeps failing, and whose source's copy is dead, keeps the last copy paused and the move open. `virsh resume` or `virsh destroy` there ends it.

**Test.** `libvirt/snapshot-before-the-resume.sh`.
