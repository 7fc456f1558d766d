# Few writers

*This is the first release's design. [It has been replaced.](tcp-fills-the-link.md)*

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

How many may write at once was the hard part. `wire_ratio` of `quiet`, by run; the Xeon shared its cores with builds for the first five rows:

| writers | Xeon | its CPU-s a GiB | EPYC |
| --- | --- | --- | --- |
| Sixteen, as before | 1.06, 1.06, 1.07 | 2.4 to 2.6 | 1.07, 1.07, 1.09 |
| Always one | 1.03, 1.04, 1.05, 1.06, 1.12, 1.24 | 1.6 to 2.1 | 1.52, 1.89, 1.93 |
| Always two | 1.035, 1.040, 1.041 | 2.2 to 2.3 | 1.06, 1.15, 1.16 |
| From one, growing and shrinking by the rate written (`c1ecafd`) | 1.06, 1.07 | 2.3 to 2.4 | |
| One, and more while under the rate at which a ping last met a queue | 1.06 | 1.9 | 1.18, 1.51, 1.71 |
| One, and more while under the best rate seen lately (`01462ef`) | 1.041, 1.050, 1.064 | 1.7 to 2.0 | 1.05, 1.07, 1.07 |
| Always two, alternating with the row above | 1.031, 1.031, 1.037 | 1.9 to 2.0 | |
| **Two, and another size if a trial shows that it pays** (`51d4a0a`) | 1.033 to 1.038 | 2.1 to 2.3 | 1.055 to 1.078 |

This is a real trade-off. Using one writer whenever it keeps up saves about 0.2 CPU-seconds a GiB, and costs 1 to 3% of the link, because time
that a late writer loses is never made up. Drain time is the number that counts, and neither design reaches the bar for CPU, so we took two. While a
guest waits and frames are paced, the second still joins in only when the first is late. On a link of 400 Gbit/s, the crew is eight strong after about 0.1 s.

## Wrong guesses

1. *"Frames that wait show that the writer is too slow."* On a full link the shaper's timers fire on the writer's core, and it is busy all the time
   without any queue forming. Only trying more writers tells the two cases apart: hence the trials in `link/crew.rs`.
2. *"The rate written is the rate sent."* With three writers or more, frames pile up in the sockets, and samples ran from 600 to 5,300 MB/s on a
   link of 3,100. The crew now counts what was acknowledged.
3. *"A slow ping means that the link is full."* [Again.](link-scheduler.md) A late thread on a cold start was taken for the link's limit, and the
   migration kept to it. Pings now have no say in the crew's size. Mistakes should cost CPU, not time.

We also tried `vmsplice`, which spares the writer its copy. The trial reused its buffers too soon, so its figures mean little, but that is the
design's own flaw: the kernel never says when it has finished with them. We dropped it.

A second reader found two flaws before `01462ef` landed, both in a rule that sat untested beside its threads: a floor of zero aborted the agent, and a lone
writer that outran a low floor ran up minutes of debt, in which no other could join it. The rule is now `link/turns.rs`, with no I/O and its own tests.
