# An upload into a running guest's volume was undone by its move

**SD7.** Found by an outside test of seeds.

**How it showed.** After a copy ahead or an earlier move, `virsh vol-upload` wrote 4 MiB. The guest read the old data after its next move, in 6 of 6 runs.

**Cause.** A bitmap has only QEMU's writes, and nothing watched the source's file.

**Fix.** The source watches its files for other writers, and compares after one. A move fails if one comes while it copies. The way back has no bitmap any more. See [Trusting contents](trusting-contents.md).

**Test.** In the lab, `after_another_process_has_written_to_a_disk_its_seed_is_compared`, and the tests beside it.
