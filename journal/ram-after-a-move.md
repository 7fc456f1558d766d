# A domain's RAM after a move

## The problem

The engine needs a destination's RAM in shared files, so that it can write pages there which the guest cannot see yet. It asked for those in the arriving XML,
with `<access mode='shared'/>`. After one such move, `virsh migrate` or `virsh dump` swelled a guest of 2 GiB from 43 MiB to 2,069. There were two causes.

- **The XML stays with the domain** through every later migration, save and snapshot. So the next QEMU had its RAM in files too, on any host. QEMU's destination reads each
  zero page before it would clear it, which filled them. On a host with no tmpfs at `memory_backing_dir`, the guest's RAM was a file on a disk.
- **Reading a hole of a tmpfs file allocates it,** where anonymous memory maps the zero page. A migration, a save and a dump read every page.

## The options

Times are seconds of one thread for each GiB of data, in three runs of a small C program on Linux 7.3, at a load of 40.

| option | publishing | huge mappings back | verdict |
| --- | --- | --- | --- |
| Shared files, `UFFDIO_CONTINUE` | 0.10 to 0.11 | 0.01 | As before. |
| Anonymous RAM, filled by `UFFDIO_COPY` from a file | 0.34 to 0.46 | 0.81 to 1.03 | Ends every after-effect, and needs no library. But all of it comes after the pause, under a guest that faults, and it is eleven times the work. A page is in two places for a while, so a copy that is repeated after a crash can undo a balloon's discard. |
| Anonymous RAM, filled by `UFFDIO_MOVE` from a second mapping | 0.001 to 0.002 | 0.001 to 0.003 | The best, and not built. The kernel takes that call only from inside QEMU, so each fault would cross to a thread there, and it needs Linux 6.8. It is a new page path, with its own soaks. |
| Turn the files into anonymous memory after the move | | | A second migration, within the host: a disk's read that is in flight lands in the old page. Not tried. |
| Map the files privately | | | Reading 2 GiB of holes still allocated 2 GiB. |
| Map the holes as anonymous memory | | | A balloon makes more mappings than a process may have, and the next move would need a region of two kinds. Not tried. |
| A memfd in the XML | | | No file on a disk, but it swells as before, on every later host. |
| **Files that the XML does not know of, and a trimmer** | as before | as before | Chosen. |

## The choice

**The XML gets only the preload.** The library gives QEMU a shared file where it asks for a memory backend, and only while the agent's link in `/run/libvirt` says that this start is
the engine's. At any later start the library does nothing, or is not there, and the loader says so in the domain's log. Since QEMU takes the RAM for anonymous, the library turns the balloon's
`MADV_DONTNEED` into `MADV_REMOVE`. Huge pages are still made shared in the XML, since they are reserved in full anyway.

**A thread in the library trims what was only read.** A tmpfs page that a read has allocated is clean, and `MADV_PAGEOUT` drops it with no swap: 2,048 MiB went to 0. The kernel decides,
page by page, so no race can lose a write. Punching pages that were seen to be zero could. The thread is in QEMU and not in the agent, since `virsh migrate` is what is left when no agent runs.

| later | before | now |
| --- | --- | --- |
| `virsh migrate`: the destination | 2,069 MiB, on a disk if the host is not set up | As if decant had never moved it |
| `virsh migrate` or `dump`: the source | Its full size, for good | Rises by about 200 MiB, and falls back |
| A managed save, and a start from it | Files again | Anonymous RAM. A snapshot's revert starts QEMU in the same way; that was not run |
| A DIMM that is plugged in | A file, on any host | Anonymous RAM |
| A vhost-user device that is plugged in | Allowed, though the domain was not made for it | As the domain was defined |
| The balloon, and swap | Work | Work |
| KSM | Does not merge, on any later host | Does not merge on this host |
| The domain's memory cgroup | The agent's cgroup is charged for the pages that it wrote | The same |

A guest of 2 GiB that took 242 MiB peaked at 528 during a dump, and at 1,632 during `virsh migrate`, once each, at loads of 80 to 100 on 32 cores. Nothing slows QEMU's reader for the trimmer, so
the peak had no bound but the RAM's size. That was L40.

**The reader now waits for the trimmer** (`pace.c`). Every reader in QEMU writes, or wakes a writer, after a few MiB. There it naps while the trimmer is giving chunks back, or is
late with the file 64 MiB larger, and only if that very thread has had page faults. The same guest then peaked at 398 and 409 MiB in two kinds of dump, and at 475 in `virsh migrate`, at a load
of 35 to 40. What is left is the 20 ms that the trimmer sleeps before it notices. Having the reader trim for itself was rejected: it would take a lock in `write`, which signal handlers and forked children call.

The last two rows, and the rise during a read, end only with anonymous RAM. So `UFFDIO_MOVE` is the next step.

A domain that an earlier release moved has the old XML until it is next started.
