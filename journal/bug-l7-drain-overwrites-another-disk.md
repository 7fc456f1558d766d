# L7. A drain overwrote the disk of another domain

**Showed.** The destination had a shut-off domain with its disk at the same local path. libvirt mirrored the moving disk into it.

**Cause.** The fallback asked for the copy, and nothing looked at the place.

**Fix.** The destination refuses a place that another domain names, by any path, or that holds data which this domain did not leave there. It makes a missing file itself. Claims are kept on disk, so that a retry works and a rollout can bring a domain back. A claim lapses if the file, or a device's first MiB, changes after the domain has gone ([docs/disks.md](../docs/disks.md#disks-that-are-copied)).

**Cost.** A place with no claim is read to its end, for up to 90 s. A copy that an earlier release or `virsh` left must be removed, or vouched for by a definition. A new file, `/var/lib/libvirt/decant/claims.json`.

**Test.** `libvirt/fallback-overwrites-disk.sh` and `libvirt/local-disk-places.sh` in `checks/findings`.

**Second reader.** Three more files were overwritten, and now are not (`libvirt/local-disk-left-behind.sh`): a left copy that had become the backing file of a domain that is shut off, a disk that the domain had given up before it left, and a blank image with a data file. From the code, a write by someone else in the up to 300 s before a claim is sealed goes unnoticed.

**Still open.** The 300 s before a claim is sealed. No test shows it.

**Third reader.** `migrate` in `hosts.sh` repeats only a move that a host was too busy to take, and the scripts that use it assert no less than before.
