# K13. A discarded range could scan as clean

**Showed.** From the code. Since Linux 6.14 `MADV_DONTNEED` can free a page table, and some kernels call such a range unwritten. That had never been tried.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** The second scan, for pages with no entry, does find such a range. But it came after the scan for written pages, and fetches read the guest during the last scan.
A read between the two gave the page an entry again, so neither found it. Linux 6.12 has the same gap for a discarded huge page.

**Fix.** The scan for pages with no entry comes first. A page that gets an entry before it has no protection, and so counts as written.

**Cost.** None.

**Test.** `k13_a_read_during_a_scan_…` in `memory/tests/traps/regions.rs` shows the gap. `k13_whole_chunks_of_anonymous_memory_…` discards whole page tables on the host's kernel, and passed on 7.3 before the fix too.

**Second reader.** Read both orders of the scans. In `take_dirty` a read between them leaves the page unprotected, so the next scan finds it.
With the fix taken out, its test fails.
