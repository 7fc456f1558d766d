# H3. The destination had a stale size for a growing image

**Showed.** After a move on FUSE storage, a guest read zeros from its qcow2 disk.

**Cause.** The destination's kernel cached the size when QEMU opened the image, and the guest grew it afterwards.

**Fix.** While the devices load, which is after the source's flush and before the commit, the storage helper calls `statx(AT_STATX_FORCE_SYNC)` on each file that QEMU has open. A failure fails the move. Domains get the same, and under the fallback just before the destination resumes them. A block device's size is compared before the move.

**Cost.** A child process and a round trip to the storage for each image, beside the load, in the downtime.

**Test.** `the_destination_sees_an_image_that_has_grown_since_its_launch`.

**Still open.** FUSE with `writeback_cache` ignores its server's sizes, and is not found where the destination can make no file (`libvirt/growing-image.sh engine writeback_cache fixed`); a raw image that was resized is not refused there either. Nobody asks where libvirt resumes the guest: with an old source, or when the proxy leaves a move to it.

**Second reader.** `libvirt/growing-image.sh` makes the size stale for a domain, and the fallback's guest still read zeros: its QEMU had taken the old size by the time of the refresh. If QEMU's size is behind, its disks are now made inactive, so that it looks again as it resumes; that costs a monitor command in the downtime. With a checkpoint, Finish itself read beyond the old size and the guest lost its disk, so the fallback now refuses checkpoints on FUSE. A destination also finds `writeback_cache` with a scratch file, and refuses qcow2 there.

**Third reader.** Bitmaps outlive their checkpoints, and then passed the refusal, so it now asks QEMU (`growing-image.sh fallback bitmaps`); the other cases of that script are as strict as before.
