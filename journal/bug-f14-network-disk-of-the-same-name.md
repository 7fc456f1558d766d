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

**A call that is passed on** gives no agent a turn in its pause, and to refuse every one with a network disk would stop OpenNebula and CloudStack on Ceph. So blocks are compared before it (`disks/network/ahead.rs`): the source reads through its QEMU and flushes, and the destination reads by `qemu-io`.
The guest writes meanwhile, so they take up to five turns. A block differs only if one host always reads the same there, and the other never reads that. That also finds a clone whose start the guest keeps changing.
NBD's own flush was tried first, and QEMU refuses it for a qcow2 image, whose export goes by an inactive node. It costs one more request to the destination for each image, and nothing in the pause.

**A destination of 0.2.0** ignores the hashes, so it is refused such a guest, as for [bitmaps](bug-f17-old-copy-stores-bitmaps.md).

**Still open.**

| case | why |
| --- | --- |
| A clone that differs in none of the blocks, as of an idle disk | Comparing all of both images does find one, but in a trial over NBD on a busy machine that took 1.5 s for 256 MiB, which would fall in the pause. |
| A source of 0.2.0 | It sends no hashes, and only its QEMU has the true disk. To refuse it would leave no way to drain the last such host of a fleet on Ceph. |
| Passed on: a qcow2 image before QEMU 10 | Run with 7.2, which refuses the export while the image is active. |
| Passed on: an encrypted disk, `cache='unsafe'`, or an image that `qemu-io` cannot read | The two hosts could read other bytes from one image, or none. A change after the comparison is not seen either. |

**Test.** `a_disk_that_has_taken_the_name_or_the_address_…` and `a_call_is_not_passed_on_if_another_disk_…` in `lab/tests/lab/kills/network_disks.rs`, `libvirt/network-clone.sh`, `libvirt/network-double.sh` and `libvirt/dry-run-old-host.sh network`.
`network-double.sh idle` and `old-source` are expected to fail.
