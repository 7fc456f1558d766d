# Keeping a domain on its NUMA nodes

## The problem

The agent allocates an arriving guest's pages, through its own mapping. tmpfs keeps QEMU's `mbind` with the file, so that holds for the agent too.
hugetlbfs does not, and `mode='restrictive'` is a cpuset, which binds only QEMU's threads. Such domains were left to QEMU's stream, as were those with `<locked/>` or
preallocation, whose RAM the destination empties before the first page.

## Options

| option | verdict |
| --- | --- |
| Read `<numatune>` | Not built. With `placement='auto'` the nodes are numad's, and are not in the XML. |
| `move_pages` after the last page | Not built. It copies the RAM again, and needs room on both nodes. |
| Read QEMU's `numa_maps` and `Mems_allowed_list`, and `mbind` the agent's mapping alike | Chosen. It is what the kernel does for QEMU, whatever asked for it. |

Locked and preallocated RAM is filled when the last page has come, and the trimmer does not run for it.

## What went wrong

With the right policy on the agent's mapping, huge pages still arrived on the other node. We suspected the parsing of `numa_maps`, then `MAP_NORESERVE`; a program of ten lines showed that the kernel obeys `mbind` with either.
The pages were there before the `mbind`. The agent runs under `mlockall(MCL_FUTURE | MCL_ONFAULT)`, and a hugetlbfs mapping drops the flag that means "on fault", so each `mmap` of the file allocated all of it.
That also filled a balloon's holes on a source. Only a process that may lock memory shows it, which the engine's tests do not. Files are now mapped with no access, and then given it.

## Paused domains

A paused domain blocked its host's drain. It now takes the same handover, and the destination leaves out the resume.
QEMU activates a guest's disks only as it resumes it, so one that stays paused would hold no lock on them. The host that keeps it activates them itself (`domain/disks/activation.rs`).
