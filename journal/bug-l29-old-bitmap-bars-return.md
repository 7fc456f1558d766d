# L29. A domain with a checkpoint could not return to the local disk that it had left

**Showed.** A domain with a local qcow2 disk and a checkpoint had been restarted, so its bitmap was in the file. It left, and each move back failed at its end with "Bitmap with the same name already exists on destination". The guest stayed.

**Found by** a tester of libvirt's clients.

**Cause.** The destination took the domain's own old file as it was. The copy replaces the data, but not the bitmaps.

**Fix.** Once it has claimed a qcow2 place, the destination removes its bitmaps with `qemu-img`, and claims it again with its new time. It does not make the file anew, which would not do for a device or a pool's volume, and would ignore QEMU's locks.
A dry run removes nothing. The proxy's caller prepares its own files.

**Cost.** A run of `qemu-img` for each bitmap, and one to list them. An old copy loses its bitmaps even if the move then fails.

**Test.** `checks/findings/libvirt/return-with-bitmap.sh`, which failed before.

**A tester** of the fix found no fault, with two bitmaps that were marked in use, one named `-x`, a dry run, a deleted checkpoint, a cancelled return and its retry. A domain that came back had its bitmap, and stored it as it stopped. An encrypted image was not tried.

**Encrypted images.** `qemu-img bitmap` needs the key, so the fix refused such a file for any old bitmap. Now it is left as it is (`l29_an_encrypted_image_is_not_refused_for_its_bitmaps`).
So the bug stays open for them (`known_issue_l29_an_encrypted_image_keeps_its_old_bitmaps`): decant reads none of libvirt's secrets. Both tests look only at a header, since the lab's libvirt has no driver for secrets.

**A tester** of the fix for encrypted images only read it, and saw a plain image still return.
