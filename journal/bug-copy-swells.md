# R7-FD5, R7-FD6, R7-FD7, R7-TC3. A thin disk's copy took many times the space that it had booked

**Found by** outside tests of real users' storage.

| disk | took, and its copy | cause | fix |
| --- | --- | --- | --- |
| Sparse raw, on XFS | 15 MiB, 4,000 | `qemu-img create` sets an extent size hint, so each scattered write took 1 MiB. | A copy is made with no hint. |
| qcow2 with scattered data | 752 MiB, 8,163 | The outline closed gaps of any size to get down to 4,096 ranges. The file was that long on any file system. | Closed gaps add at most a quarter. Then the smallest ranges are dropped, and go through QEMU. |
| An overlay with subclusters | 64 MiB, 1,024 | The copy had default options, so each cluster was filled from the base. | It gets its source's `cluster_size`, `extended_l2`, `refcount_bits` and `compression_type`. |
| Raw, on a thin volume | 4 MiB, all 96 | A thin volume makes zeros by writing them. | The writer leaves alone what it reads as zeros. The source books its volume's mapped size. |
| Sparse raw LUKS | next to none, all | Its holes decrypt to noise, but only its data was booked. | All of it is booked. |

The source now says in what unit it has counted its data (`copies/estimate.rs`). If the place has a larger one, as a prepared image or a thin pool may, the booking grows by that ratio, up to the disk's size. That is the worst case, and can refuse a copy that would have fitted.

**What stays full.** A pool with `skip_block_zeroing` shows old data in the rest of a new chunk, so zeros that were left out could turn into that. There all is written, and booked. So it is under QEMU's stream.

**Not chosen.** To take a blank thin volume for zeros on the source would spare a read of its holes, but would be an inference. To keep the hint for qcow2 would give XFS fewer extents, but a closed gap would then take space.

**Cost.** Data beyond the outline, and all of a copy with subclusters, goes through the destination's QEMU, at about 1 GB/s. Neither that nor the fragmentation on XFS was measured.
Under QEMU's stream a copy's clusters have at most 64 KiB, since nothing there keeps a [larger one from being split](bug-split-cluster-corrupts-qcow2.md).

**Test.** `disks/copy-space.sh`, and `a_thin_volume_takes_only_its_data_unless_its_pool_shows_old_data_on_debians_kernel`.
