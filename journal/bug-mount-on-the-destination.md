# XA5. A mount that only the destination has within a virtiofs share is not seen

**Showed.** The move completed, and the guest's share then had other storage in that directory.

**Found by** an outside test of the fixes of arrivals and backends.

**Cause.** Only the source's mounts are proven.

**Fix.** None has been tried. The destination should compare its own mounts below the share.

**Test.** `backends/mount-on-the-destination.sh`, which is expected to fail.
