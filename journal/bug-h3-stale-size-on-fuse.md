# H3. The destination had a stale size for a growing image

**Showed.** After a move on FUSE storage, a guest read zeros from its qcow2 disk.

**Found by** the reviewer of the host's side, in the review of 1d217ea.

**Cause.** The destination's kernel cached the size when QEMU opened the image, and the guest grew it afterwards.

**Fix.** While the devices load, which is after the source's flush and before the commit, the storage helper calls `statx(AT_STATX_FORCE_SYNC)` on each file that QEMU has open. A failure fails the move. Domains get the same, and under the fallback just before the destination resumes them. A block device's size is compared before the move.

FUSE with `writeback_cache` ignores its server's sizes, and only a write shows that mode. So a qcow2 image that the VM writes to is refused there, and also where the destination can make no scratch file to find out. Any other file on FUSE must have the source's size.
libvirt no longer resumes a guest in the fallback, since [earlier releases get no domains](bug-l6-guest-moved-onto-another-disk.md). An old destination asks for no sizes, so a new controller sends it no VM whose image can grow on FUSE.

**Cost.** A child process and a round trip to the storage for each image, beside the load, in the downtime. A writable qcow2 image on FUSE does not move to a host that may make no file beside it.

**Test.** `the_destination_sees_an_image_that_has_grown_since_its_launch`, `a_raw_image_must_have_its_sources_size_on_fuse`, `libvirt/growing-image.sh` and `host/h3-old-destination.sh`.

**Where the proxy leaves a move to libvirt,** the guest read zeros too (`proxy/growing-image.py`). If the destination has a written qcow2 image on FUSE, the proxy now adds `VIR_MIGRATE_PAUSED`,
and that host's agent refreshes the sizes and resumes the guest. The pause then includes the source's exit and a run of `virsh`, and the whole of any postcopy. A caller that is not peer to peer is refused.

**Left open then. It needs a release that is no longer served.** Nobody asks if both hosts and the controller are all of an earlier release, where no fix is possible. If only the destination and one other are, the move is [refused](bug-l6-guest-moved-onto-another-disk.md).

**Second reader.** `libvirt/growing-image.sh` makes the size stale for a domain, and the fallback's guest still read zeros: its QEMU had taken the old size by the time of the refresh. If QEMU's size is behind, its disks are now made inactive, so that it looks again as it resumes; that costs a monitor command in the downtime. With a checkpoint, Finish itself read beyond the old size and the guest lost its disk, so the fallback now refuses checkpoints on FUSE. A destination also finds `writeback_cache` with a scratch file, and refuses qcow2 there.

**Third reader.** Bitmaps outlive their checkpoints, and then passed the refusal, so it now asks QEMU (`growing-image.sh fallback bitmaps`); the other cases of that script are as strict as before.

**Second reader, of the refusal by bitmaps.** It asked whether the *source* has the image on FUSE, though the stale size is the destination's. From a host that has the files itself, the guest ended up running nowhere (`growing-image.sh fallback bitmaps server`). From the code, it also refused bitmaps on one disk for another disk's mount.
The source now names the images that have bitmaps, and the destination refuses. The same commit moved `fallback-qcow2-on-lun.sh file` from FUSE to overlay mounts. That changed none of its assertions, and it still showed the corruption on 64dcabd.
