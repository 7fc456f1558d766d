# DK1: a zero write aborted QEMU under a blocking mirror

**Problem.** When a guest outpaces its disk's copy, decant switches the mirror to `write-blocking`. QEMU 10.2.1 then aborted at the guest's
first zero write inside one chunk (`bitmap_set: Assertion`), and the guest was dead. That was measured twice.

**Cause.** QEMU's commit 7e277545b9 added a bitmap of zeroed chunks, and set a range of negative length in it. Commit 4a7b1bd18d adds the check.
We read `block/mirror.c` at the tags. 10.0.0 and 10.0.17 have no such bitmap. 10.1.0, 10.1.4, 10.2.0 and 10.2.1 have it without the check.
10.1.5, 10.2.2 and 11.0.0-rc0 have the check.

**Options.**
- Chunks of 512 bytes, so that no write lies inside one. Each of the job's three bitmaps would take 256 MiB for a disk of 1 TiB. Not run.
- Never block writes on those QEMUs, as on 7.2. **Chosen.** A guest that outpaces its copy stays, and the error names the versions that can slow it.

**Test.** `dk1_no_blocked_writes_where_qemu_would_abort` checks the choice. Neither Debian nor conda-forge has an affected QEMU for x86, so no test moves a guest on one.
A vendor's build that has the fix under an older number is only slowed less.
