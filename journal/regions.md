# RAM that we did not allocate

## The problem

The engine knew one kind of RAM: one file on a huge-page tmpfs, which the agent made and nobody punched. A running libvirt domain has a block for each NUMA cell and DIMM.
They are anonymous by default, or a memfd, or hugetlbfs, and a balloon with free page reporting frees parts of them all the time. decant's own VMs must not pay for any of that.

## One space of pages

| option | |
| --- | --- |
| A region number in every run on the wire | Changes every frame, bitmap and old record, for nothing that a peer needs. |
| Regions padded to whole chunks | A chunk then lies in one region, but every reader, writer and scan must skip pages that do not exist. |
| **Regions end to end** | `Ram`, `GuestView` and `Tracker` cut a span where regions meet, and nothing above them knows. |

The handshake carries each region's name and size, since two hosts could agree on the total and swap two cells. The price is that a hugetlbfs region must start on a chunk; one that follows
a region of odd size is refused. A RAM file is one region and is read through the agent's mapping as before. It pays for a loop over one element, which we did not measure.

## Reading through the process

GB/s of one thread's CPU time, reading 1 GiB of another process's huge pages in frames of 512 KiB. Three runs on a busy machine.

| way | GB/s |
| --- | --- |
| `process_vm_readv` for each page, as the mapping is read | 1.8, 2.1, 2.8 |
| **Once a frame, and a copy into the frame** | 11.7, 12.8, 16.1 |
| Once a frame, straight into it | 15.6, 19.7, 20.6 |
| `/proc/PID/mem` once a frame, and a copy | 3.8, 3.8, 4.7 |

Reading straight into the frame would need a second way to drop zero pages and make deltas, so we pay for the copy. A domain's shared files are read with `pread`, not through a mapping:
the balloon may have punched a page since it was queued, and a read through a mapping would fill the hole again, or raise `SIGBUS` on a full tmpfs after the commit.

**We guessed wrong about KSM.** `process_vm_readv` pins each page, and the kernel gives a process its own copy of a merged page before it lets anybody pin it. Reading 6 MiB of merged
pages left none merged. On a host that relies on KSM, a drain would have needed memory that the host does not have. So a process with merged pages is read through `/proc/PID/mem`, which
takes no pin, and is not collapsed after a cancelled move. A page that KSM merges during a move loses its write protection, and is sent once more.

## Holes, and a process that dies

Anonymous memory could be said to have no holes: reading one only maps the zero page. But the destination would then allocate all of a mostly untouched guest. So `PAGEMAP_SCAN` finds them.
Once a chunk is armed its holes show as swapped pages, and are read like data, which is safe.

A scan of a dead process succeeds and finds nothing, so all its memory would be holes, and would go as *final* zeros. Asking the pidfd whether it lives is not enough: the OOM reaper and
`process_mrelease` empty the page tables of a process that still exists. `tests/process/dying.rs` holds one in that state, and the check of the pidfd alone fails it. So after each scan for
holes we read one byte of the region's first page. The kernel empties a mapping from its start, and fails every fault once it has begun. A read also counts only if the pidfd
is still alive after it, since `process_vm_readv` takes a pid.

## The balloon

A guest with `init_on_free` zeroes a page, frees it, and relies on finding zeros there. So "its contents are the guest's to lose" is true only of a page that was clean when it was freed.

- **A write that the kernel forgets.** On Linux 6.12 a hugetlbfs page that is written and then discarded is not reported as written. Asking for more categories in the same scan loses other pages.
  So a second scan lists pages with no entry at all, and they count as dirty: every protected page has an entry or a marker. That does not depend on which cases a kernel forgets. Only domains pay for it.
- **A chunk that is emptied before its turn.** Holes were never armed. But such a chunk is still owed as data, so the guest could fill it, we could send that, and the guest could zero and free it
  unseen. Now only a chunk that was a hole from the start is left unarmed.
- **A punched page on the destination** was skipped by `UFFDIO_CONTINUE`, and its thread slept until postcopy ended. It now gets a page of zeros.

## Huge pages

The guest sees a hugetlbfs page whole or not at all, so it is published by whoever makes its last page final. The rule that the network never writes to a visible page then holds with no change to the stage.

A fault needs 512 pages. A source drops fetches while 1 MiB of answers is unsent, so they cannot all be asked for at once; and before the commit nothing is pushed, so they must all be asked for.

| option | |
| --- | --- |
| A new message for a range | The fastest, but a new feature on the wire, and the source would have to pace the answer. Not built. |
| 32 chains with no state: the answer for a page fetches the page 32 further on (e07e7f7) | Each repeated fault started 32 more chains, which ran to the end. Under emulation, behind a stalled urgent connection, one huge page took 14 s and 32 repeats. |
| **A window of 32, for each huge page** | Repeats and other vCPUs join the same window. |

That is at least 16 round trips a fault. We have no figure for it on real hardware: the only pool of huge pages that we had was in the emulated machine.

A preallocated destination needs no injected `madvise`: the hole punch that empties every destination also unmaps it. On hugetlbfs the punch gives the pages back to the pool, so the file is mapped once more, which reserves them again.

## What the tests catch

Each of these was switched on, alone, and a test failed: no scan for missing entries (on 6.12, on hugetlbfs only); no read after a scan for holes; a failed read ignored;
a punched page not filled; a huge page published before all of it is final.

Our first tests of postcopy held back the real source's pushes with a tap. Under emulation that measured the source's timeouts and nothing else, so the test now plays the source.

Not tested, and refused: pages of 1 GiB, private mappings of a tmpfs, and files on a disk.
