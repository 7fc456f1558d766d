# K19. A guest that touches a hole on a full tmpfs dies

**Showed.** In 1 of 400 chaos runs, in which root fills the tmpfs with another file. The guest dies whether it is moving or not.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** Admission counts every hole, and what other files take at that moment. But a tmpfs has no reservations, so a file that comes later can take the room.

**Fix.** For the moment in which libvirt starts an arriving QEMU, the agent mounts a new tmpfs on the directory where that QEMU makes its RAM files, with the options of `memory_backing_dir`.
It then detaches it. No path leads there, so no other file can be made on it, and the kernel frees it with the last mapping. Nothing is left for a later agent to clear up.

Before that, each of these was tried by hand, with a sparse file of 32 MiB and then another of 80 MiB:

| the tmpfs | result |
| --- | --- |
| has the package's mode, 0700 | Only root can make the other file. On libvirt's tmpfs, a domain's QEMU can too. |
| has quotas | The mount was refused, for lack of `CONFIG_TMPFS_QUOTA`. They would not bind root, which has `CAP_SYS_RESOURCE`. |
| has no size limit | The hole is filled. But the package's limit is 98% of the host's memory, so the same file would then have the guest killed for lack of memory, and nothing would bound an escaped QEMU. |
| has every hole allocated | The hole is filled, and the other file fails. But each guest takes its whole size on every host, and `cachestat` counts it as data, so each move would read all of it. |

So only the last holds against root, by giving up sparse RAM for every guest. Refusing a tmpfs that holds other files would not stop a later one.

**Cost.** A mount and an unmount for each arrival, before precopy. `df` on `memory_backing_dir` no longer shows domains' RAM. A domain that an earlier release brought stays on the shared tmpfs until it moves.

**Test.** `libvirt/hole-on-full-tmpfs.sh`.

**Still open.** A VM of decant's own launcher, if root fills `memory_dir`: `known_issue_k19_…` in `agent/tests/agent.rs`.
