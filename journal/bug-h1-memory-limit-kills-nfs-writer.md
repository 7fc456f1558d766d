# H1. The memory limit killed a guest that wrote to NFS

**Showed.** On Debian's kernel, a guest that wrote more than `overhead_mib` to a `writeback` disk on NFS was killed by the kernel. No move and no fault was needed.

**Found by** the reviewer of the host's side, in the review of 1d217ea.

**Cause.** Dirty page cache counts towards the VMM's `memory.max`. NFS has no cgroup writeback, so nothing flushes those pages or slows the writer before the limit is reached.

**Fix.** The agent bounds the dirty pages of every NFS, FUSE, CIFS, Ceph and 9p mount to a quarter of `overhead_mib`, by its backing device's `max_ratio_fine` and `strict_limit`, as it starts and at each launch. More than two such mounts share half of it evenly.
The kernel then slows the writer, however slow the server is, and with no agent. A flushing helper could not: it only turns dirty pages into pages under writeback, which count as much.
`max_bytes` is not used, since it is turned into a share of whatever memory is free just then.

Another fix was tried first, and undone: `memory.high` at the limit, and `memory.max` a sixteenth above it. On Linux 6.12.95, with dirty pages expiring after 600 s, `dd` wrote 400 MiB to NFS in a cgroup:

| `memory.high` | `memory.max` | two runs |
| --- | --- | --- |
| none | 128 MiB | killed after 4 and 5 s |
| 128 MiB | 136 MiB | killed after 47 and 58 s |

So `memory.high` slows the writer, and starts no writeback. It can only win time for the pages to expire, and the slowing goes by the square of the relative excess, so a big VM would need gigabytes of margin. A VMM that leaks would then stall and never end.

**Cost.** The bound is on the whole mount, for every process, until it is unmounted: at most 512 MiB by default, and less on a host with little free memory or many such mounts: 51 MiB with twenty. A burst beyond that goes at the storage's speed.
It is set only with a `[cgroup]` table under cgroup v2, and a lower one is kept.

**Test.** `checks/findings/host/h1-nfs-oom.sh` with a real guest, and `h1_a_vmm_is_not_killed_…` in `make test` with `dd` in a VMM's cgroup. Only NFS was run.

**Second reader.** Read, and both tests rerun. The adapted one writes as much as before, and now without an agent. The bound was a quarter for each mount, so a VM that wrote to many at once was still killed. Hence the shared half, and `h1_…_to_many_nfs_mounts`, which writes to twelve and failed without it.

**Second reader, of the shared half.** Only read. It cannot reach zero. But a bound is never raised, and idle FUSE mounts count too, so a host that once had many mounts at a launch keeps the small bound until each is mounted again. That costs speed only.

## The bound was not always applied

**Showed.** `h1_…_to_many_nfs_mounts` failed now and then: 17 runs of 31 at a load of 25 to 50. The kernel had really killed the VMM.

**Cause.** The kernel checks a writer once in 8, 16 or 32 pages, and only against the device of that page. `tee` writes two pages to each of twelve files in turn, so the check fell on the same few each time.
The others were never flushed, and held 9 MiB each against a bound of 1.8. A guest that mirrors or stripes its disks writes in the same way.

**Fix.** A device's flusher also checks the bound whenever it wakes, so the agent lowers `vm.dirty_writeback_centisecs` from 500 to 10. The test is as it was, and still sets it to 0 before the agent starts. It then passed 27 runs of 27, at a load of about 100. In a like trial, dirty pages peaked at 16 MiB of the 66.

Smaller bounds were tried. With a half and a quarter, the writer was still killed in 1 run of 5. An eighth held, but slowed every write.

**Cost.** The setting is the whole host's, and lasts until a reboot or until someone sets it back. Each device that has dirty pages wakes its flusher ten times a second. Pages expire no sooner.

**Left open then, and since fixed: see [limits that spare guests](limits-that-spare-guests.md).** The flusher does not slow the writer. So one that is never checked against a mount still fills its limit, if that mount's server hangs or is much slower than the others: `known_issue_h1_…`.
Only `memory.high` would slow it, with the faults given above. A disk with `cache = "none"` has no dirty pages.

**Second reader, of the timer.** Measured the margin with that test's writer and the agent's settings, in a nested machine that had priority on its cores. The writer took about 3 s for its 144 MiB, and the limit is 66 MiB.

| flushers wake every | runs | peak of what cannot be reclaimed, MiB | killed |
| --- | --- | --- | --- |
| 0.1 s, as set | 9 | 14 to 19 | 0 |
| 0.4 s | 6 | 18 to 29 | 0 |
| 0.8 s | 6 | 33 to 47 | 0 |
| 1.6 s | 6 | 44 to 66 | 0 |
| never | 2 | 66 | 2 |

So the test should bear a writer that is eight times as fast, or a timer that is as late. It passed 12 runs of 12, and `known_issue_h1_…` showed its bug in as many: half with priority, in under a minute each, and half at a load of about 100.
That one counts pages, not time. No idle machine was to be had.
