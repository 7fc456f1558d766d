# Stalls that grew with the guest's memory

## The problem

The pause was 3 ms at any size, but a sparse 256 GiB KVM guest stood still for 175 ms as tracking began and for 1.1 s after a cancel.
No figure of ours showed either. `decant-lab bench stalls` now does: the guest's vCPUs time their own gaps.

## What holds what

| step | what the guest waits for | now |
| --- | --- | --- |
| Register | The mmap write lock, but no page tables are walked. | One call, as before. |
| Arm | KVM's MMU notifier keeps vCPUs out of the range until the call ends. | 256 MiB a thread, 2 GiB at a time. |
| Scan | The mmap read lock. That matters only if the VMM maps something meanwhile: faults then queue behind that writer. | 512 MiB a call. |
| Release on the source | The mmap write lock and the notifier, while every page table entry is cleared. | 64 MiB a call, then a sleep as long as the call took. |
| Reveal on the destination | The mmap write lock, with no walk. | One call. Pieces would only delay `completed`. |
| Collapse | The read lock and the notifier, for one huge page at a time. | 64 MiB a call; see below. |

Two things were settled by how the kernel works, and not by trial. KVM merges the ranges of invalidations that overlap in time, and forgets the
merged range only when none is left. So eight threads that each armed their own small pieces would still have shut vCPUs out of nearly
everything. They go in step instead, which keeps arming parallel and the first page as early as before. And unprotecting in pieces before one
unregister would not do, because unregistering walks the page tables again.

An agent that dies half-way through a release leaves the mapping split in two. Its successor's release, or the next move's
registration, covers both parts; `an_interrupted_release_can_be_finished_or_tracked_over` tests that.

## Figures

Single runs on a very busy machine (a load of 60 to 110 on 32 cores), under PVM. The longest stall of any vCPU at 256 GiB, in ms:

| | undisturbed | as tracking starts | after a cancel |
| --- | --- | --- | --- |
| Before | 4.3, 7.5 | 333, 63 | 372, 429 |
| In pieces | 6.3, 4.2, 5.7 | 14.3, 10.9, 8.7 | 9.6, 9.7, 5.8 |
| The same, an hour later | 5.2, 5.3, 1.0 | 12.8, 13.0, 47.9 | 12.8, 6.9, 10.7 |

We did not trace the 47.9. A thread that loses its core in mid-call would keep the range shut for as long.
`cancel-32g` stalled for 28, 12, 15 and 20 ms in four runs, and lost 0.105, 0.033, 0.025 and 0.025 s. `hot-32g` stalled for 12 and 10 ms.

## Two things that we had not looked for

**Collapsing was too fine.** `cancel-32g` took 27 to 38 s where 18 should do, and we suspected the new sleeps. The logs showed the VM still tidying up 7.4 s
after the cancel, and the destination, which has no sleeps, taking 3.4 s. Each `MADV_COLLAPSE` call drains the LRU lists of every core, and we made one
for each 2 MiB. With 64 MiB a call, and single chunks only after a failure, those times were 2.1 and 0.14 s.

**Verdicts grew with the hot set.** With postcopy forbidden, `hot-32g` paused for 205, 202 and 192 ms against a forecast of about 40. So close to 200 ms, we
took it for a TCP retransmission timeout. It was not: a profile of the pause put half its samples on one address in the destination's `place_run`. A claim covered
only neighbours that had come in the same round, so after many rounds a hot chunk's verdict fell into hundreds of claims, each with an atomic
subtraction from one shared counter. Neighbouring claims are now merged, and the next run paused for 38 ms.
