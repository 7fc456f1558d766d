# XA3. A cancelled move's copy in a device starts, if the guest is defined there later

**Showed.** The destination booted the stale copy beside the running guest.

**Found by** an outside test of the fixes of arrivals and backends.

**Cause.** The ledger notes an incomplete copy only while a definition names it.

**Fix.** None has been tried. The note should go by the UUID alone, as that of unwritten variables does.

**Test.** `disks/defined-after-a-cancel.sh`, which is expected to fail.
