# W4. A balloon's hole, with no room, killed the VM at once (K18)

**Showed.** In postcopy the balloon freed a page that was still owed. The tmpfs or the pool of huge pages was full for a second when its copy came, and the VM was `lost`.

**Found by** the reviewer of the page path, in the review of 1d217ea; also by the audit of known issues.

**Cause.** The stage took a chunk for allocated for good. Its store raised `SIGBUS`, which counts as damage.

**Fix.** A guest with regions is written by `process_vm_writev` on the agent's own mapping. That can fail, works on hugetlbfs, and takes no lock on the inode. A page's version rises only after its write,
so the frame is repeated until there is room. After a failed write no page of that chunk is taken to hold zeros. A delta's base is read by `pread`.

**Cost.** One system call for each run of pages on the destination of a libvirt domain, and one for each delta. Not measured.

**Test.** The two `w4_` tests in `engine/tests/engine/regions/missing.rs`.

**Second reader.** A write that fails half way had no test. `w4_a_write_that_fails_half_way_…` in `destination/stage_tests.rs` passes, and fails if the chunk is not marked.
