# A copy ahead took a guest's old disk, and a cancel deleted it

**SD8.** Found by an outside test of seeds.

**How it showed.** `--prepare` renamed the old disk to a partial copy, which its cancel or expiry removed. Once that was the last copy of the disk.

**Cause.** An old disk was a seed like any other.

**Fix.** No old disk is a seed, which also ends what was left of KS2. A guest that comes back sends its whole disk. See [Trusting contents](trusting-contents.md).

**Test.** In the lab, `neither_a_copy_ahead_nor_the_way_back_takes_an_old_raw_disk`.
