# H1. The memory limit killed a guest that wrote to NFS

**Showed.** On Debian's kernel, a guest that wrote more than `overhead_mib` to a `writeback` disk on NFS was killed by the kernel. No move and no fault was needed.

**Cause.** Dirty page cache counts towards the VMM's `memory.max`. NFS has no cgroup writeback, so nothing flushed those pages or slowed the writer before the limit was reached.

**Fix.** Under cgroup v2 the limit is now `memory.high`, above which the kernel slows the VMM and reclaims. `memory.max` is a sixteenth higher, and 256 MiB at most. The margin is thin on purpose: the slowing grows with the square of the excess, and a VMM that really leaks must still reach the end.

**Cost.** A VMM may take that margin too. One that leaks is slowed before it is killed. VMMs that run already keep their old limit until they move.

**Test.** `neighbours::limits::cgroup_v2_bounds_an_escaped_guest_and_spares_an_honest_one` checks both limits, and that a leak is still killed. `checks/findings/host/h1-nfs-oom.sh` writes to NFS, and takes minutes.

**Still open.** cgroup v1 has no `memory.high`.
