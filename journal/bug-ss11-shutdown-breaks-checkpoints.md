# SS11. A shutdown under QEMU's stream broke the domain's checkpoints

**Found by** [the soak of a domain's files](files-soak.md), in about one move of 600.

**Showed.** A domain was stopped gracefully while QEMU's stream carried it. At its next start an incremental backup was refused. A checkpoint that was older than the last start had a broken bitmap, and a newer one had none.

**Cause.** QEMU marks each bitmap that it begins to send as not to be stored ([DI7](bug-di7-cancelled-stream-spoils-checkpoints.md)), and keeps it busy, so the mark cannot be cleared until the stream has ended.
libvirt has it send the bitmaps of each copied disk. libvirt 12 adds those of a shared disk that its image does not list yet.

| option | verdict |
| --- | --- |
| Clear the mark while the stream runs | QEMU refuses any command on a busy bitmap. |
| Send no bitmap, and write them into the copy, as the engine's state does | The destination has loaded the stream by then, so decant would have to write qcow2 itself. |
| Mend the image with `qemu-img` once the domain is off | Its lock would fail the tenant's `virsh start`, and a restart needs the other way too. |
| **A persistent spare, which takes the bitmap's place in the next QEMU** | Taken for a copied disk. Begin has listed the bitmaps by then, so no spare is sent. It goes on recording after a start, so the repair may come at any time. |
| **Take a shared disk's bitmaps out of Prepare's cookie** | Taken for a shared disk. They then go by way of the image, as under libvirt 11. A persistent spare there would reach the destination. |

The agent mends the bitmaps at its first scan after the domain runs again. A backup that comes sooner is refused, and succeeds when it is repeated.

**Cost.** QEMU stores the spares in the old image as it gives up its disks, which is in the pause: 2 MiB for each checkpoint of a terabyte. The engine's move has always paid that.

**Test.** `events/ends-under-the-stream.sh`. It used to look only at the stopped domain's image, and at a bitmap that this listed. It now starts the domain, and compares each bitmap with the writes since its checkpoint.
