# Speed at 3119ebcc

**The question.** What have the changes for speed gained together, beside 9ddefed3 and virsh? [The results](../docs/results.md) have the runs of both releases. No page or block was wrong in any run that ended.

| drain | aim | measured | what stands in the way |
| --- | --- | --- | --- |
| 8 GiB on ext4 | 1.2 of the storage, and half of virsh | 2.8 to 4.6 of the storage; 0.4 to 0.7 of virsh | [Not found](requests-that-fit-the-disk.md). XFS was not timed on a quiet machine. |
| The comparison | 1.3 of reading, at 90% of the pace | 2.8, at 99% | The same |
| Sixty small domains | 2 of the link | 2.4 on one machine, and 3.3 on a slower one | [The destinations' cores](sixty-small-domains.md) |
| One strewn guest | 4f8810de's time | 14% over | [Comparing chunks, which spares the guest](a-strewn-guest.md) |
| Twelve domains | Half of virsh; 1.25 of a bare copy | 0.79 of virsh with real memory, and 0.57 at 100 Gbit/s | [The source's cores](a-strewn-guest.md#what-stands-in-the-way) |

## Three changes in doubt

These were measured only after the last full test, and are still in.

**AIO shows no gain, and should go.** In turn on one machine, 8 GiB took 11.9, 21.3 and 20.6 s with it, and 14.9, 14.7 and 13.1 with a plain `pwrite`. Both had the huge pages. It also cost a quarter more CPU time.

**The new choice of compared chunks may cost the guests work.** Against 9ddefed3, the strewn guest lost 0.78 to 1.05 s for 0.37 to 0.65, and the worst of twelve with real memory 1.4 to 1.5 for 0.6 to 1.5. [An earlier machine](a-strewn-guest.md#the-changes) showed the opposite.

**Twelve domains at 100 Gbit/s** were a fifth slower than under 9ddefed3 in two turns on one machine. On another, whose host was busy, neither that nor any cause showed:

| | drain, s | lost work, s |
| --- | --- | --- |
| 9ddefed3 | 9.34, 7.96, 12.66 | 0.70, 0.58, 1.20 |
| 3119ebcc | 9.36, 8.01, 11.78 | 0.76, 0.65, 1.34 |
| Without the new choice of chunks | 9.20, 7.82, 11.63 | 0.82, 0.51, 0.82 |
| Without the shorter retransmission timeout | 9.42, 9.30, 9.97 | 0.83, 0.53, 0.85 |

## SP9. Writing guests lose their pace

In [the drain with local disks](where-the-time-goes.md#one-host-with-local-disks), the worst guest lost 7 s of work before the larger requests, and 18 and 26 s after them. Under virsh it lost 30. Each is one run, and the later two had a busy host.
The likely cause is that its small writes queue behind the copies' large ones. Nothing bounds a copy's share of its source's storage. No fix was tried, and it has no test.

## The soaks

At d34ccfb3, on fresh seeds, before the huge pages and two later fixes:

| soak | result |
| --- | --- |
| Two fleets of the lab's, one with pages that compress | Passed: 271 faults and 2,129 handovers. |
| The seeds' soak, six seeds, 389 moves | No wrong block. Four seeds passed. |
| Its seed 529137, QEMU 7.2 | A copy ahead was refused after a tenant's snapshot, which looks like R7-SK8. |
| Its seed 587784, move 5.3 | **SK14.** A tenant grew a raw disk with `copy_on_read` on its destination, just after the move, and the guest still saw the old size. Whether that needs a move was not traced. |

At 3119ebcc itself, six fresh seeds of the seeds' soak passed, with 144 moves, and the hostile guests caught each planted bug of compared chunks.
