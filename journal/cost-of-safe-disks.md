# What trusting only contents costs

**Question.** A block is now left out only for one of three reasons, an old disk is no seed, and the handover has more syncs. What does a drain lose by that?

**Method.** `decant-lab bench disks --only CASE --size-gib 4 --mover decant`, and `decant-lab bench drain --mover decant`, on an otherwise idle virtual machine with 32 cores. 9ddefed3 and 1caee7ed ran in turn, three times each. The disks were on a tmpfs. No page or block was wrong in any run that ended.

| case | 9ddefed3, s | 1caee7ed, s |
| --- | --- | --- |
| `random` | 2.39, 2.36, 2.36 | 2.38, 2.39, 2.42 |
| `real` | 2.13, 2.10, 2.16 | 2.16, 2.20, 2.12 |
| `writer` | 4.95, 4.84, 4.93 | 4.98, 4.93, 4.97 |
| `overlay` | 3.94, 4.00, 3.99 | 3.93, 3.94, 4.02 |
| `overlay-again` | 1.22, 1.20, 1.34 | 1.22, 1.27, 1.29 |
| `preallocated` | 1.67, 1.59, 1.71 | 1.55, 1.60, 1.54 |
| `retry` | 1.92, 1.93, 1.94 | 1.97, 1.97, 1.93 |
| **`back`** | 0.96, 0.97, 1.04 | **4.46, 4.46, 4.44** |
| `prepared` | 1.01, 0.98, 0.96 | 0.98, 1.08, 1.03 |
| Twelve domains, RAM only | cut off at 80 s, 10.44, 10.21 | 10.69, 10.59, 10.19 |

**The way back costs 4.6 times as much,** since it sends the whole disk: 4,324 MB against 19. Every other median is within 6%, which three runs cannot tell from noise.
The pauses of the disks' cases are no longer. That of the twelve domains was 82 to 93 ms, against 66 and 74. We took the new syncs for the cause, but [a closer look](sixty-small-domains.md#the-pause-of-a-domain-with-no-local-disk) found one sync, and no growth. Why the first drain of 9ddefed3 did not end is not known.

**Not measured:** the comparison that ends a copy ahead, which is off the drain's clock; a real file system, on which the syncs cost more; and the watch on a device's writers and on QEMU's stream, which came later.
