# XA5. A mount that only the destination has within a virtiofs share is not seen

**Showed.** The move completed, and the guest's share then had other storage in that directory.

**Found by** an outside test of the fixes of arrivals and backends.

**Cause.** Only the source's mounts are proven.

**Fix.** The destination notes the mount of each marker that it has proven. Its admission, which the dry run shares, refuses a share with any other mount in it. The offer is unchanged.
A share for which the source has sent no proof is not looked at, as when it vouches for that share, or is of 0.4.0.

In a read-only share a file stands in for the marker. The search for one kept to the share's device, and so entered a bind mount of that device, whose file then stood for the whole share. It now leaves out each mount point.

**Cost.** A bind mount that only the destination has is refused even if it shows the same files.

**Test.** `backends/mount-on-the-destination.sh inner`, and its control, which must move. `no_file_of_another_mount_…` in `domain/src/storage/shares.rs`.
