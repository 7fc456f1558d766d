# QEMU's own dirty log, as a second tracker

## The problem

The engine finds writes in QEMU's page tables. Those miss a vhost-user backend's writes and some of [a nested guest's](bug-w9-nested-guests.md), and cannot protect less than a huge page.
So the biggest guests went by QEMU's stream, or on 2 MiB pages had 512 pages sent for each write. A study counted up to 8,514 wrong pages with a backend, and none with QEMU's log.

| option | why not, or why |
| --- | --- |
| Compare digests of all RAM after the pause | 33 to 64 CPU-s at 256 GiB |
| Protect the backend's mapping too | It means tracing a process that many guests share, and misses DMA. |
| KVM's log, by its descriptor | It lacks QEMU's own writes, and the backends'. |
| **QEMU's log, by a library** | It has all of them, by 4 KiB. It calls 18 internals, which are no stable interface. |

## Loading the library

The study's loader waited under `ptrace` for `dlopen` to return, and so could not outlive its own death. Ours points a thread at `dlopen`, with [the injector's signal frame](injection.md) as its return address, and lets go at once.
So the path that a crash takes is the only path. It costs the result of `dlopen`: the agent only sees that the library's thread does not appear.

`dlopen` takes glibc's locks, so not every sleeping thread will do. One that waits in a `QemuEvent` shows a futex that is not private, with all bits set, which glibc never uses.

The prototype shared memory with the agent. A socket is as quick at 32 KiB a GiB, cannot be truncated under the agent, and closes when the agent dies, which is how the log stops.

## What the prototype would have got wrong

These come from reading QEMU 7.2, 10.0 and its development branch.

- **It synced once for each range.** `memory_region_snapshot_and_clear_dirty` fetches KVM's log for the whole region each time, so a GiB at a time would have been quadratic. Now one call syncs, and each GiB is read and protected under a hold of its own.
  The sync itself cannot be cut: KVM gives a whole slot's log at once.
- **Each peek protected every dirty page again,** which costs the guest a fault for each. QEMU exports no read that leaves KVM alone. But it tells KVM only of a region that is mapped, so a peek passes a twin that has nothing but the block.
  Pages are then protected chunk by chunk just before they are read, as by page tables.
- **Its flag was `calc-dirty-rate`'s,** whose end switched the log off. The migration's flag has the opposite hazard: an agent that wakes from a freeze could take bits from `virsh migrate`, or stop its log. The library asks under the lock whether QEMU is migrating.
- **The log has no discards.** A page that the balloon frees would stay as it was on the destination. That harms no guest, but the sample would take it for a miss. So the library forbids discards while the log is on, as VFIO does.
  That does not stop virtio-mem. In a file the engine sees its unplugs as before. In anonymous RAM an independent test had one pass for 513 misses, so such a domain does without the log.
- **An emulated vCPU can race a read of the log,** and keep a TLB entry that writes unnoted until the next read. So under TCG each sync reads all RAM twice, and what the second read finds stays dirty.
  At first each scan did that for its own chunks. But a read waits for every vCPU, so a throttled guest fell from 16,000 pages sent a second to 950, and never converged.

## A backend that dies

We missed this, and an independent test found it. Up to 10.0.2, QEMU calls `abort` if it cannot tell a vhost backend that the log starts or stops, unless the device has noticed the disconnect. virtiofs never does.
So a virtiofsd that died in precopy failed the move, and stopping the log then killed the guest. The lab's QEMU 10.0.13 has the fix, and hid that.

| option | why not, or why |
| --- | --- |
| Send virtiofs by the stream on those QEMUs | A card's backend that hangs as the log starts, and is then killed, does the same harm by either carrier. |
| Never stop the log for a backend that is gone | A dead agent cannot say so, and the guest would keep its small mappings for life. |
| **Catch the abort** | The library's thread leaves `SIGABRT` by `siglongjmp`, and goes on as later QEMUs do. It opens a memory transaction first, so KVM's slots change only afterwards, where an abort is still fatal. |

The first try failed on glibc 2.41, whose `abort` no longer unblocks the signal before it raises it.

## The guards

**The rehearsal** takes 0.1 s, once for each program. Its guest is one instruction, so KVM's part is tried too. It cannot try a backend.

**The sample** is asked for once precopy's last batch is acknowledged, and comes back while the link drains. The source reads its own 1,024 pages in the pause, and asks the log only about those that differ.
It finds a log that is broken, and not one that loses a few pages: in the lab, a log that dropped one bit in eight showed in 6 pages of 1,017. The source could have kept the checksums of what it sent, and needed no peer. Asking the destination also checks the pages' way there.

**A doubt** sends a domain that needs the log by QEMU's stream. That is right if the fault is ours. If it is a backend's, the stream reads the same log, and has no sample.
A domain on 2 MiB pages goes back to page tables instead, which moved it before, and are exact.

A source learns only at the handshake that its destination is 0.3.0, which compares no sample. So a nested guest's first move there fails, before any page. To know sooner would take a call that 0.3.0 does not have.

## Pages of 1 GiB

A fault on one fetches nothing. Such a guest finishes in precopy, so the push is on its way, and a fetch would also ask for the clean pages. If only the destination has such pages, by its default size, a load that touches RAM times the pause out, and the guest stays.

## Pages of 2 MiB

The nested machine ran the guest of `guests/inner` under its KVM: 64 MiB, of which it keeps writing 512 pages that lie in 16 huge ones. The link had 20 Mbit/s, and each row is three moves. The machine is emulated, so only the ratios mean anything.

| RAM, and tracker | postcopy, s | sent, MB |
| --- | --- | --- |
| Small pages, page tables | 0.37, 0.35, 2.06 | 34.7 to 35.1 |
| hugetlbfs, page tables | 5.93, 4.35, 5.47 | 44.7 to 47.3 |
| **hugetlbfs, QEMU's log** | 0.46, 0.29, 0.40 | 34.5 to 35.4 |

The log takes a thirteenth of the page tables' postcopy, and is level with small pages. `bench drain --huge-pages` would time a big guest, on a machine that has a pool of huge pages. That has not been run.

## For every domain?

[A big, hot guest](cost-of-precopy.md) loses 0.8 s of work, mostly to two faults for each page that goes over to tracking by page. KVM's log has one, and needs no hashing. So we expected `qemu_log = "always"` to lose less.

`bench drain --workload FILE --destinations 1 --shrink 10 --cores 0`, with the guest of 40 GiB, ran both trackers side by side on 32 cores with a load of 70. No run had a wrong page.

| | lost work, s | ratio | pause, ms | postcopy, ms | CPU-s a GiB |
| --- | --- | --- | --- | --- | --- |
| Page tables | 1.88, 3.46, 2.19, 1.15 | 1.29, 1.28, 1.25, 1.27 | 64, 125, 86, 85 | 41, 177, 50, 54 | 3.9, 3.8, 3.8, 3.8 |
| QEMU's log | 3.01, 4.79, 2.21, 1.16 | 1.35, 1.26, 1.25, 1.28 | 110, 205, 71, 127 | 150, 71, 59, 88 | 3.7, 3.5, 3.4, 3.8 |

The load took most of that work. Then with `--shrink 4`, in turn, at a load of 40 to 50:

| | lost work, s | ratio | pause, ms | postcopy, ms | rounds |
| --- | --- | --- | --- | --- | --- |
| Page tables | 0.31, 0.57 | 1.23, 1.24 | 41, 49 | 32, 56 | 7, 9 |
| QEMU's log | 1.15, 2.08 | 1.32, 1.41 | 52, 46 | 371, 140 | 7, 14 |

**So our guess was wrong, as the log stands.** It lost more in all six pairs, though by a hair in two. No idle machine has timed it, nor has the guest run at its full size.
Its late rounds stop shrinking at 30,000 pages or more, where page tables go on to 13,000 or fewer. We have not traced that. We suspect that each scattered chunk costs a round trip to the library, a hold of QEMU's lock and a call to KVM, one at a time.
That would grow with the guest, and so matter most to those that need the log and must finish in precopy. The next step is one request for all of a scan's chunks.

**The default stays `auto`.** The log also has costs that no tuning ends: code in every tenant's QEMU, a sample to read in each pause, and a balloon that frees nothing during a move.
