# H1. The memory limit kills a guest that writes to NFS

**Showed.** On Debian's kernel, a guest that wrote more than `overhead_mib` to a `writeback` disk on NFS was killed by the kernel. No move and no fault was needed.

**Cause.** Dirty page cache counts towards the VMM's `memory.max`. NFS has no cgroup writeback, so nothing flushes those pages or slows the writer before the limit is reached.

**Fix.** None. One was tried and undone: `memory.high` at the limit, and `memory.max` a sixteenth above it. On Linux 6.12.95, with dirty pages expiring after 600 s, `dd` wrote 400 MiB to NFS in a cgroup:

| `memory.high` | `memory.max` | two runs |
| --- | --- | --- |
| none | 128 MiB | killed after 4 and 5 s |
| 128 MiB | 136 MiB | killed after 47 and 58 s |

So `memory.high` slows the writer, and starts no writeback. It can only win time for the pages to expire, and the slowing goes by the square of the relative excess, so a big VM would need gigabytes of margin. A VMM that leaks would then stall and never end.

**Cost.** None.

**Test.** `checks/findings/host/h1-nfs-oom.sh` shows it with a real guest, and `known_issue_h1_…` in `make test` with `dd` in a VMM's cgroup.

**Still open.** All of it. Left to try: flush a VMM's disks from a child process when its cgroup's `file_dirty` nears the limit, or bound the mount's dirty pages by its `max_bytes` and `strict_limit`. `cache = "none"` avoids it.
