# Atomic page install, and what we took from it

## The problem

In postcopy the guest runs while its pages arrive. Copying 4 KiB takes many stores, and another thread of the guest can read between
any two. A page must therefore go from absent to whole in one step.

## How it is done

Only a page-table entry changes in one step, so every method fills a page that nobody can reach and then points the entry at it. With
userfaultfd, a thread that touches an absent page sleeps in the kernel until that happens.

| call | who fills the page | cost, from our survey of the kernel |
| --- | --- | --- |
| `UFFDIO_COPY` | The kernel allocates, copies and maps. It refuses a page that is there. | 0.9 GB/s a thread into shared memory, 4 GB/s from eight. |
| `UFFDIO_CONTINUE` | We do, through a second mapping of the same file. The kernel only maps. | 4.7 GB/s a page at a time, 12 GB/s in runs of 64. |

QEMU uses the first. Since precopy writes straight into the guest's mapping, it must *discard* each stale page inside the pause to make
it absent again: 200 to 400 ms for 131,000 scattered pages. M3U (OSDI 2026) keeps pages allocated and fills them through a second
mapping, with a kernel module.

## What we took

The second mapping, without the module. The guest's own mapping is empty from the start and registered for missing and minor faults, so
a stale page needs no discarding: it is simply never published. The price is that `UFFDIO_CONTINUE` checks nothing and maps whatever
the file holds. All the safety moves to one bit a page, *final*, which is set after the copy and before the publishing, and lives in
tmpfs so that it outlives the agent.

## What we added

- **Most pages are never published.** We expected to publish all of memory after resuming. But once every page is final, unregistering
  the userfaultfd shows them all at once, and through huge mappings. A guest that has converged is whole within milliseconds, so it
  pays for a few faults and not for two million page-table entries. Publishing ahead matters only in a long postcopy, where chunks that
  the guest has been writing go first.
- **One lock a chunk, not one atomic a page.** A verdict on 8 GiB touches 4,096 locks instead of 2,097,152 words. A lock is held for one
  copy and never across a read of the network. Since the final bit is set last, a crash in mid-copy needs no repair.
- **A scan of a dead process reports nothing written**, and succeeds. A guest that died between its pause and the last scan would have
  had every stale page called clean. Each scan is followed by a question that only a live, tracked mapping answers.
