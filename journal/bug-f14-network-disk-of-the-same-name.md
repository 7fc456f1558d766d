# F14. A network disk of the same name and size passed for the guest's

**Found by** the audit of what the documents admitted.

**Showed.** An RBD image was renamed, and another took its name. Or the destination translated an iSCSI portal's address. The move completed, and the guest read the other disk.

**Cause.** [The proof](network-disks.md) showed only where each QEMU had asked.

| option | verdict |
| --- | --- |
| The LUN's identifier, or RBD's image ID | Two `tgt` give the same. QEMU does not tell the ID of the image that it has open. |
| An RBD snapshot as a marker | Serves only RBD, and one that a crash leaves keeps the image from being deleted. |
| The destination's connection tracking | Sees no translation in a router. |
| **Both QEMUs read the same blocks in the pause** | Taken. It needs no key, and serves every protocol. |

**Fix.** A dirty bitmap notes the guest's writes during the move, so the blocks are those that a clone lacks (`disks/network/samples.rs`). QEMU's monitor gives out no data, so each agent reads by a brief NBD export of the storage node.
The hashes go in the guest's state, where the last release ignores them. A qcow2 image with bitmaps is left out: the destination writes its header as it opens it, and [the bitmaps](bug-f17-old-copy-stores-bitmaps.md) prove it.
The first version failed every move of a qcow2 image to QEMU 10, since an export forbids the resizing that an active qcow2 node needs.

**Cost.** In the pause of a domain with network disks: three calls to libvirt on each host, one or two more for each image, and up to 640 KiB read from each image on each host.

**Still open.** A call that is passed on, where no agent has a turn in the pause (`known_issue_a_call_that_is_passed_on_…`). Before the pause the guest's own writes would look like a difference, and the waiting QEMU's monitor is libvirt's.
And a clone that differs in none of the blocks, as of a disk that is idle during the move. Comparing all of both images does find one, but in a trial over NBD on a busy machine that took 1.5 s for 256 MiB, which would fall in the pause.
To refuse every passed-on call with a network disk would stop OpenNebula and CloudStack on Ceph. Comparing blocks before such a call has not been tried.

**Test.** `a_disk_that_has_taken_the_name_or_the_address_…` in `lab/tests/lab/kills/network_disks.rs`, and `libvirt/network-clone.sh`.
