# Trusting the kernel: holes, and what else we believed without proof

## The problem

decant sends a hole as a marker, without reading it, and it found holes with `lseek`. When Linux migrates a page (for compaction, or
between NUMA nodes) it puts the new page in the page cache before it marks that page up to date, and `lseek` calls such a page a hole.
The page then arrived as zeros. Tracking saw no write, so nothing mended it, and the move said `completed`.

This was found from outside, on Debian's 6.12 under emulation: 2 of 97 postcopy moves with full preemption, none in 253 moves without.
No test of ours could have met it, because the machine that ran them has one NUMA node and no swap.

## Options

| option | |
| --- | --- |
| Ask `lseek` twice | Makes a wrong answer rarer, not impossible. |
| `mincore` | Also asks whether the page is up to date, and calls a page in swap absent. |
| Read every page, and drop the zeros | Right, but reading a hole fills it: an empty guest of 256 GiB would take 256 GiB to move. |
| `lseek` as a hint, and `cachestat` as the proof | Right. But a refuted hint needs a search by `cachestat` anyway, so it is two mechanisms. Not built. |
| **`cachestat` alone** | Right. It counts slots of the page cache, and a page in swap or in migration keeps its slot. |

`cachestat` gives only a count, so `memory/src/cachestat.rs` searches: it asks about each GiB, and cuts whatever is neither empty nor full
into eight. A page is a hole only if a range that holds it counted zero. No count is ever subtracted from another, since they change
while the guest runs. A page that is preallocated but never written now counts as data; it is read, found to be zero, and sent as a marker.

The worry was the cost of that search. The best of three walks, on a busy machine:

| RAM file | `lseek` | `cachestat` |
| --- | --- | --- |
| 8 GiB, full, huge pages | 1.6 ms | 0.2 ms |
| 8 GiB, every other huge page | 0.8 ms | 1.0 ms |
| 256 GiB, one huge page in 256 | 0.3 ms | 1.9 ms |
| 8 GiB, full, small pages | 138 ms | 39 ms |
| 8 GiB, small pages in runs of 100 | 65 ms | 129 ms |
| 8 GiB, every other small page | 487 ms | 477 ms |

Asking about one page, as a fetch does, takes 0.1 to 0.6 µs. At 256 GiB the rows for small pages would be 1 to 15 s (scaled, not run),
so the walk belongs neither in the pause nor before a timeout.

If `cachestat` is missing or filtered, the agent refuses to start and `doctor` says why. Falling back to "no holes" would fill every guest.

## Forcing it

- A seccomp filter makes `lseek` say that there is no data (`engine/tests/engine/holes.rs`). Before the fix, precopy lost the guest's data
  and a fetch gave zeros, and both moves completed.
- `fallocate` leaves a page cached but not up to date for good, which is the state that migration passes through (`memory/tests/traps/holes.rs`).
- On Debian's kernel, one thread migrates pages while another looks for holes (`memory/tests/traps/paging.rs`). With `lseek` put back
  it failed in its one run, though that is luck, and the two above are not. With swapped pages left out of the count, its neighbour failed at once.

## What else we believed

| belief | what we found | now |
| --- | --- | --- |
| A scan reports every written page | **False on 6.7 and early 6.8.** The scan read the protection bit of an entry that was not present, where x86 keeps part of a migrating page's number. So a written page could look clean while it was migrated. Fixed in Linux by 2c7ad9a590d1. From the source and the patch; we had no such kernel to run. | The agent needs 6.9. This also refuses the 6.8 kernels that have the fix, since a distribution's version does not show it. |
| The VMM maps the RAM file, shared, where it says | **Never checked.** A private mapping was tracked without complaint, though its writes never reach the file. | Checked against `/proc/PID/maps` at both ends (`traps/attaching.rs`). |
| The VMM has left its userfaultfd alone | **Never checked.** One with other features was accepted. Without asynchronous protection a guest would block at its first write; with `SIGBUS` it would die in postcopy. | Checked against `fdinfo`. `UFFD_USER_MODE_ONLY` does not show there, and is still a rule to keep. |
| A written page still shows after it is swapped out or split | True, but narrowly. Its entry is then empty, and 6.12 calls that written only in a scan that asks for nothing else. Ours is such a scan. | A comment, and a test on Debian's kernel. |
| A page table stays while it is tracked | Before a fix of July 2026, a range with no page table scans as clean. Arming makes the tables, and khugepaged leaves tracked mappings alone. From 6.14 the VMM could free one by `MADV_DONTNEED`. | The attach protocol forbids that, and QEMU's balloon is refused. Domains have balloons now: see [K13](bug-k13-freed-page-tables.md). Never scan what was not armed. |
| A scan is complete | It stops when its buffer is full, and goes on from `walk_end`. It fails on a range that is not tracked. That of a dead process finds nothing, so each is followed by a proof of life. | Already tested (`traps/leaving.rs`). |
| `UFFDIO_CONTINUE` maps all that it is asked to | It may map less (`EAGAIN`), and we go on from there. Whatever it skips stays hidden, so the guest faults and is answered. It reads a page back from swap. | Swap is now tested too. |
| Punching the destination's file empties it | A huge page that cannot be split stays, but the punched part is zeroed, and zeros are all that the stage relies on. Only the file's last can be partly punched. | From the source. |
| The tmpfs has room, or gives huge pages | `statvfs` only guides admission: each chunk is allocated before it is written, and that can fail cleanly. Small pages cost only speed. | Small pages are now tested. |
| KVM's own writes are tracked | The test guest gave KVM nothing to write to. | It has kvmclock and steal time, and checks that their versions never go back ([limits](../docs/qemu.md#trying-it)). |

Only the VMM's rules are left to trust: a second mapping, `pwrite` or a punched hole cannot be seen from outside.

## Moving guests while the kernel moves their pages

`lab/tests/lab/paging.rs` runs the lab on Debian's kernel, emulated. Two tries failed before it worked, both on a very busy machine:

- We first migrated pages by switching the hosts' cpuset between the nodes, which needs no program of ours. But that migrates everything
  that the agents map, and one switch took 4 to 15 s, longer than the move. The test noticed, since `pswpout` stood still while the guest
  moved. Now a small program calls `move_pages` on guest RAM alone.
- With migration, reclaim and compaction running without a break, the first move did not end within 60 s. With each resting for as long as
  it had worked, moves of 32 MiB made steady progress and took 9 to 36 s. The guest was then halved, to keep the test short.
  The first form [was later found to crawl, not hang](independent-check.md#the-paging-test).
