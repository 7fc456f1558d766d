# XA1. A read-only virtiofs share with only directories at its top was refused

**Showed.** The move said that the share had no file, and the drain was blocked. No release had this.

**Found by** an outside test of the fixes of arrivals and backends.

**Cause.** Where no marker can be made, a file stands for the share. Only its top directory was searched.

**Fix.** The search descends, within the mount.

**Test.** `backends/share-of-directories.sh`.

**Still open,** from a second reading, and not run. The search tells mounts apart by their device, so a file in a bind mount of the same device can stand for the mount above it.
