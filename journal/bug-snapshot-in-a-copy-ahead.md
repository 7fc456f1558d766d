# A snapshot and its commit during a copy ahead lost writes, or a whole overlay

**SD4, SD5.** Found by an outside test of seeds.

**How it showed.** With `copy_on_read`, thousands of sectors arrived as they were before the snapshot. A snapshot while the disks were listed left an overlay's own data out. Each seed was `fresh`.

**Cause.** The pass read the old top's file, or listed the new top. After the commit the disk had its old shape, so the bitmap was trusted.

**Fix.** A recording ends when libvirt makes any node, and a copy ahead ends with a comparison. That reads each disk once more on both hosts, and again after each snapshot or backup. See [Trusting contents](trusting-contents.md).

**Test.** `after_a_snapshot_and_its_commit_a_seed_is_compared` in the lab. `make findings` has `disks/snapshot-under-a-filter.sh` and `disks/snapshot-in-the-listing.sh`.
