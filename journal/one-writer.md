# One writer at a time

## The problem

`quiet` sent 8.85 GB for 8.59 GB of memory, and a quarter of the agents' time went to the kernel's locks and timers. We had put the extra bytes
down to the lab's links, which reorder packets, and [tried six remedies](link-scheduler.md#the-labs-links-reorder-packets) in vain. All six kept
sixteen threads writing.

So we left the engine, and wrote a throwaway program that only sends from one buffer and receives into another, over the lab's kind of link
(25 Gbit/s, 16 connections, writes of 512 KiB; Xeon, one run each):

| threads that write | MB/s | sent again | CPU-s a GiB, both ends |
| --- | --- | --- | --- |
| 16 | 2,988 | 3.2% | 1.51 |
| 4 | 3,013 | 2.6% | 1.25 |
| 2 | 3,044 | 1.8% | 0.86 |
| 1 | 3,097 | none | 0.49 |
| 1, paced just under the link | 3,050 | none | 0.39 |

The link does not reorder by itself. Whichever thread holds the queue's lock sends everyone's packets and delivers them on its own core, so
packets overtake each other when writers overlap. **It was our doing all along.**

## What we chose

Streams still read, check and encrypt side by side, but take turns to write. A stream that finds the turn free writes for itself. Otherwise
it leaves its frame to a *porter*, a thread that goes from frame to frame without a pause (`net/porters.rs`). A plain lock would leave a gap at
each handover, and waking a thread can take as long as a frame lasts.

One writer is not always enough, and that was the hard part. `wire_ratio` of `quiet`, by run:

| writers | Xeon, half its cores busy with builds | EPYC |
| --- | --- | --- |
| Sixteen, as before | 1.06, 1.06, 1.07 | 1.07, 1.07, 1.09 |
| Always one | 1.03, 1.04, 1.05, 1.06, 1.12, 1.24 | 1.52, 1.89, 1.93 |
| Always two | 1.035, 1.040, 1.041 | 1.06, 1.15, 1.16 |
| Grow and shrink by the rate written (`4284dbd`) | 1.06, 1.07 | |
| One, and more while under the rate at which a ping last met a queue | 1.06 | 1.18, 1.51, 1.71 |
| **One, and more while under the best rate seen lately** | 1.045, 1.050 | 1.05, 1.07, 1.07 |

Always two is as quick on the Xeon, but costs 2.3 CPU-seconds a GiB where one costs 1.6, and is too few elsewhere.

## Wrong guesses

1. *"Frames that wait show that the writer is too slow."* On a full link the shaper's timers fire on the writer's core, and it is busy all the time
   without any queue forming. Only trying more writers tells the two cases apart: hence the *sprints* in `link/crew.rs`.
2. *"The rate written is the rate sent."* With three writers or more, frames pile up in the sockets, and samples ran from 600 to 5,300 MB/s on a
   link of 3,100. The crew now counts what was acknowledged.
3. *"A slow ping means that the link is full."* [Again.](link-scheduler.md) A late thread on a cold start was taken for the link's limit, and the
   migration kept to it. A ping may now hold back a third writer, but can never lower the rate that we aim for. Mistakes should cost CPU, not time.

We also tried `vmsplice`, which spares the writer its copy. The trial reused its buffers too soon, so its figures mean little, but that is the
design's own flaw: the kernel never says when it has finished with them. We dropped it.

A second reader found two flaws before this landed, both in a rule that sat untested beside its threads: a floor of zero aborted the agent, and a lone
writer that outran a low floor ran up minutes of debt, in which no other could join it. The rule is now `link/turns.rs`, with no I/O and its own tests.
