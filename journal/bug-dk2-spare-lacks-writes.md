# DK2. After `resolve --resume`, an incremental backup was short, or refused

**Found by** reading, and then shown by the fixer of a domain's files.

**Showed.** A shared disk was written on the destination, which lost power, and an operator resumed the source's held copy. The checkpoint's bitmap was sound, and lacked that write. After a call that was passed on, it was lost.

**Cause.** A [spare](bug-so2-give-back-spoils-checkpoints.md) has only the source's writes. A call that was passed on made none.

**Fix.** Such a call makes spares too. Before a held copy is resumed, or one that libvirt's own migration has sent whole, every bit of its spares is set (`disks/bitmap_storage/full_bitmap.rs`).
To drop them would have been as safe, but every backup from those checkpoints would then fail until someone deleted them.

**Cost.** The next backup takes the whole disk, if the destination had taken the image and did not close it.

**Test.** `libvirt/unseen-writes.sh`, alone and with `passed-on`.
