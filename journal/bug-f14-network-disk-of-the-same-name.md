# F14. A network disk of the same name and size passed for the guest's

**Found by** the audit of what the documents admitted.

**Showed.** An RBD image was renamed, and another took its name. Or the destination translated an iSCSI portal's address. The move completed, and the guest read the other disk.

**Cause.** [The proof](network-disks.md) showed only where each QEMU had asked.

| option | verdict |
| --- | --- |
| The LUN's identifier, or RBD's image ID | Two `tgt` give the same. QEMU does not tell the ID of the image that it has open. |
| An RBD snapshot as a marker | Serves only RBD, and one that a crash leaves keeps the image from being deleted. |
| The destination's connection tracking | Sees no translation in a router. |
| Both QEMUs read the same blocks in the pause | Taken first. It needs no key, and serves every protocol. |

**The first fix.** A dirty bitmap notes the guest's writes during the move, so the blocks are those that a clone lacks (`disks/network/samples.rs`). QEMU's monitor gives out no data, so each agent reads by a brief NBD export of the storage node.
The hashes go in the guest's state, where the last release ignores them. A qcow2 image with bitmaps is left out: the destination writes its header as it opens it, and [the bitmaps](bug-f17-old-copy-stores-bitmaps.md) prove it.
The first version failed every move of a qcow2 image to QEMU 10, since an export forbids the resizing that an active qcow2 node needs.

**Cost.** In the pause of a domain with network disks: three calls to libvirt on each host, one or two more for each image, and up to 640 KiB read from each image on each host.

**That was no proof.** A clone of an idle disk passed, unless it differed in one of about 25 blocks. That bitmaps prove an image was a wrong guess too: a clone that was made while the guest was off has sound ones.

| option | verdict |
| --- | --- |
| A key in the RBD image's metadata, or its ID | Only Ceph's tools reach those, and by name. After a rename, both hosts would look at the clone. |
| The source among the image's watchers | It shows a host's address, and not which QEMU. |
| **An RBD snapshot after all, made by the source's QEMU** | Taken. It goes through the handle that the guest writes by, needs no key, and the destination's QEMU lists it through its own. |
| Comparing all of it in precopy | 1.5 s for 256 MiB in a trial, so ten minutes for 100 GiB. libvirt keeps the destination's monitor to itself until Finish, so that QEMU could not be the reader. |
| **Comparing all of a small image in the pause** | Taken up to 16 MiB, for config drives, of which QEMU makes no snapshot since it only reads them. |
| A LUN's world-wide name | Two `tgt` give the same. |
| **Refusing the rest, unless the operator vouches** | Taken. `unique:SERVER` vouches only for the names, so the addresses are still checked. |

The samples stay, for they catch most mistakes in the operator's word. The destination refuses an image for which the state brings no proof (`disks/network/identity.rs`).

**The snapshot's cost.** QEMU drains the disk and holds its main loop while Ceph makes it, as the move begins. That has not been measured on a real cluster. Ceph copies each object that the guest first writes during the move, and deletes no image that has a snapshot.
So the source removes it through its QEMU as the move ends, if the servers answer. Otherwise a synced record has it tried again, by QEMU or by `qemu-img` (`disks/network/snapshots.rs`). An agent leaves an earlier one's for ten minutes, in case the destination has yet to look. That fails if the source never returns, or if QEMU has ended and libvirt's secret is private.

**With 0.3.0.** Its source promises no proof, so the destination refuses before Prepare. Its destination would not look for the snapshot, so the hash covers the snapshot's name: that host gets another, and the guest resumes on its source.

**Test.** `a_clone_of_an_idle_rbd_image_…`, `an_rbd_image_keeps_no_snapshot_…` and `a_disk_that_has_taken_the_name_or_the_address_…` in `lab/tests/lab/kills/network_disks.rs`, `libvirt/network-clone.sh` and `libvirt/network-double.sh`.
