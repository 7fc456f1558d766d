# XA3. A failed move's copy started, if the guest was defined there later

**Found by** an outside test of the fixes of arrivals and backends. The seeds' soak found the second case.

**How it showed.** After a cancelled move into a device, the destination booted the stale copy beside the running guest. So it did on the files of the proxy's caller.

**Cause.** The ledger noted an incomplete copy only while a definition named it.

**Fix.** The ledger lists every place that keeps its name, and the hook bars that UUID's starts until the guest arrives, or an operator says otherwise.
By the UUID alone, a cloud could never evacuate a server to a host where its move had once failed. So a place of the proxy's caller is forgotten once it is deleted or replaced. An operator's is not, since a volume that is missing may just not be active.

**The second case.** The destination's QEMU and libvirtd died at Finish, and an operator resumed the guest on its source. The destination set its definition aside, but left the whole copies under the disks' own names. It now sets those aside too.

**A slip.** The first form of this barred a guest whose move had completed, if a power cut then lost the unsynced entry that it was kept. The soak showed that within 12 moves. A copy in doubt is whole, so it now counts only once the guest is known to be elsewhere.

**Test.** `disks/defined-after-a-cancel.sh`, `files/stale-copy.py` and `files/left-by-a-failed-move.py copies`.
