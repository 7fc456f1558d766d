# TP1. A destination's power cut left an empty TPM state

**Found by** [the first run on separate machines](power-loss.md), in 12 cuts. A destination lost power a second into a postcopy. The guest had run there, so it was started there with its own files, as the manual says. Its TPM's file had 0 bytes, and swtpm refused it. The source still had a renamed copy, so nothing was lost for good.

**Cause.** swtpm writes a new file as QEMU loads the guest, and renames it without a sync. decant synced it only at the last page. Any other sync on that file system saves the rename, and not the data.

**Why one machine had not shown it.** ext4 by default writes a file's data when it replaces another. Those machines mount it with `noauto_da_alloc`. And the files soak synced the state for any guest that had run on the destination, to make up for the guest's own unsynced writes.

| option | verdict |
| --- | --- |
| Always take the source's copy after such a cut | The operator must know that, and the source may be gone. |
| Sync before the resume, where the file is checked | A cut between the commit and that sync leaves the same file, and a destination that had the definition before can then start the guest. |
| **Sync at the load, before the commit** | The same rule as for local disks. A disk that fails or hangs there leaves the guest on its source. |

**Cost.** The pause of a domain with a TPM gains a sync of one small file and three directories. It was not timed.

**Not decant's.** A guest's own write to its TPM is as unsafe, with or without a move, until the kernel writes it back.

**Test.** `files/state-copies.py committed`, by each carrier.
