# R7-TL1, R7-TL2, R7-TL3. The snapshot that identifies an RBD image freezes its guest

**Showed.** No downtime counts any of these stops, and `virsh migrate` has none of them.

| ID | case | the guest stood still |
| --- | --- | --- |
| TL3 | Six volumes on a healthy Ceph | 6 s, with a downtime of 147 ms |
| TL1 | A cancel, and then a second move | 5 s, and then 22 s |
| TL2 | Ceph is full | Until Ceph had room. The move blamed the user's rights, and the guest was listed as `running`. |

**Found by** an outside test of clients and storage.

**Cause,** as read. `storage/network/snapshots.rs` has the guest's own QEMU make and delete `decant-proof-…`, which holds QEMU's main loop. Each is a write to Ceph that waits for a commit of its monitors, and for every watcher of the image. A destination's QEMU that has gone stays a watcher for 30 s.
The lab's Ceph commits every 0.1 s, not every second, which hid TL3.

**Open.** No fix has been tried yet. Nothing should wait for Ceph inside the QEMU of a running guest.

**Test.** `storage/ceph-stalls.py` is expected to fail.
