# R7-FD2. A guest with virtiofs moved to a host that had not mounted its share

**Found by** an outside test of real users' storage. The guest's share was empty after the move, and what it wrote landed below the mount point. UEFI variables in such a directory did the same.

**Cause.** The plan asked only whether the path is within `directories`. Nothing proved it, as it does for a disk.

**Fix.** `storage/shares.rs` makes a marker in each share, and in each mount below it. One beside the share would prove only its parent. The marker goes as an image that no QEMU opens, so a destination of 0.4.0 checks it too, and the API is unchanged.
Where no marker can be made, one of the share's files is proven by a lock. UEFI variables in `directories` are proven as a disk is. The planner also leaves out a host whose mount point is empty.

**Cost.** The guest can see the marker during the set-up, and fails its own move if it deletes it. A read-only share with no file at its top needs `vouched_servers`.

**Not covered.** A mount that goes between the proof and Prepare, and a virtiofsd that the operator runs and has vouched for.

**Test.** `backends/share.sh`.
