# SS7. A guest's UEFI variables stayed on its source, and copies of its keys piled up

**Found by** a stress of libvirt domains.

**Showed.** `web` moved from a to b, and was deleted there with `virsh undefine --nvram`. A new `web` on a booted with the deleted guest's variables. 280 drains of two domains left 567 files with variables or TPM keys. A failed move left the variables on its destination too.

**Cause.** Confirm keeps the variables, and so did decant, since libvirt makes a blank file for a definition that lacks one. The source also saved the TPM's state before libvirt deleted it, and each return saved the old variables. Nothing removed any of them.

To remove a file, a host must know that the guest has its state synced elsewhere, and that this file is not that very state. Hosts can share `/var/lib/libvirt/qemu/nvram` without listing it.

| how to tell that it is not shared | verdict |
| --- | --- |
| The file system's type | A local one may be exported, or bound into a container. |
| The destination QEMU's lock | A QEMU that waits for a migration holds none on a raw file, by its source. |
| A marker that the destination looks for | 0.3.0 does not look. |
| The modification time, noted in the pause | With whole seconds, the destination's write can leave it as it was. It needs another record in the pause. |
| **An old modification time, set in the pause** | Taken. Every destination writes its file before the move completes, and any write takes that stamp off. It costs one `fsync` for each file in the pause. |

**Fix** (`disks/state_copies.rs`).

- Once the handed-over QEMU has ended and no domain names a file, it is renamed in its own directory. Its record has the new name first, so no crash loses it.
- On the word that the move has completed with its definition, the renamed file is removed. If it has lost its stamp meanwhile, it gets its name back.
- On the word that the guest never ran elsewhere, it gets its name back before the definition does.
- A destination records the files that are missing before Prepare, and removes those if the guest never ran there. After a power cut past Finish it leaves them in place. A first version renamed them, and the manual's recovery then booted the guest with blank ones, in silence. The soak found that.
- The source no longer saves the TPM's state: Confirm deletes that only once the destination has synced its own.

**What stays, on purpose.**

| copy | why |
| --- | --- |
| One for each transient domain, renamed, until that domain next leaves | Its destination syncs nothing but the flash file's data. |
| What 0.3.0 has left, and what a destination finds at the path and saves | No record tells it from the only copy of a guest that was undefined with `--keep-nvram`. `decant doctor` lists each. |
| A `<varstore>` that the guest writes while QEMU's stream carries it, if the destination had a file there, or runs 0.3.0 | That destination writes its own before the source has a turn in the pause, so only a stamp from the start of the move counts. A destination whose Prepare has made the file says so in its cookie, and the source then stamps its own again. To have the destination touch its file after the stamp would cover all cases, but it tells by that very time whether QEMU has written it. `decant doctor` lists it. |

**Test.** `files/state-copies.py`. All its cases but `shared` fail on 0.3.0; that one guards against the fix. The files soak counts the copies after every move.
