# One congestion window for all of a move's streams

[The second attempt](#the-second-attempt-comes-back) is in the product. **The first was undone,** and 285bde31 has its code. With it, moves in the emulated machine crawled: that of `sabotage::an_unarmed_chunk_…_on_debians_kernel` in three runs of three, once with 40 MB in 120 s, and both of `paging::` timed out.
Each run was on a busy machine, and one of `paging::` then failed in another way without it, so its guilt is not proven.
We infer that a destination which is short of processor time closes TCP's window, so that its bytes count as waiting for the network. A next attempt must tell those two apart.

**Problem.** On a slow link, retransmission fed on itself ([CO4](bug-co4-slow-link-after-a-fast-move.md), [CO5](bug-co5-many-sources-on-a-slow-link.md)). TCP limits each connection, but each of 16 sockets took two or three frames of at least 32 KiB, or of 1 MiB after a fast move.
That is seconds of such a link. Batches timed out, and were sent again on replacements, which took as much again.

**Choice.** A session may have in flight what was acknowledged in the last 50 ms and two RTTs, and always two batches (`core/src/source/pool/window.rs`). It starts at 128 KiB, and doubles in each round trip.
Frames shrink with it, down to one page. On a fast link it is soon more than the sockets take, and limits nothing. A batch that times out while TCP still delivers it doubles the timeout, and starts no search.

Counting TCP's progress as the move's was weighed, and not built. It would hide the flood, and a move whose acknowledgements are all lost would never end.

## What was tried

Each row is one run of `outsider/many-sources-on-a-slow-link.py`, at a load of 60 to 110 on 32 cores. Its guests have 128 MiB in all, and take 65 s in turn.

| | failed, of 16 | time, s | sent, MiB | streams replaced | longest fault, s |
| --- | --- | --- | --- | --- | --- |
| No window (the tester's four runs) | 2 to 5 | 110 to 149 | | 1,006 to 1,690 | 2.6 to 3.2 |
| 100 ms and four least RTTs; at least two frames of 32 KiB | 0 | 103 | 234 | 569 | 1.4 |
| 50 ms; frames down to a page | 0 | 99 | 221 | 99 | 0.7 |
| Two RTTs | 0 | 65 | 144 | 68 | 0.6 |

Sixteen moves with two short frames each still overflowed a queue of 375 kB. And a move that starts behind a queue takes it for the path's least RTT, so four times that made the queue grow.

## Wrong guesses

- **"A late acknowledgement means a slow link."** In the emulated machine the hosts are slow. The window fell to a page, and a test that had passed never ended. Now only the bytes that TCP has yet to deliver narrow it. That test then still failed in one run of two, so the window also falls below its first size only after a stall in the network.
- **"The least RTT will do."** By reading, a queue of over 50 ms that other traffic keeps would starve a move, as it does TCP Vegas. So the latest RTT counts, and the least only for 3 s after a stall.
- **"The window can bind every connection."** The simulator's story of one working connection among dead ones failed three times. A batch that is stuck on a replacement must not count. A search must try every idle connection, and the replacement that ends it must be trusted.
  And with short queues the guest faults faster, which showed an older waste: each answer was sent twice on the only connection.

**Cost.** A fast move takes some eight round trips to reach full frames. On a long path the window opens a little more slowly than TCP's own; that was not measured, since this kernel has no `netem`. [The timings](cost-of-the-fixes.md) have the rest.

## A second attempt: narrow only on a slow path

The commit "Try a congestion window that narrows only on a slow path" has its code, and the next one undoes it.

The window only grew, until a batch had stayed in the source's own socket for 300 ms while TCP's window was open (`tcpi_snd_wnd`) and something still got through. Then it worked as above, for 10 s.
Without that last condition a cut engaged it too, and the simulator's search for the one working connection took 1.6 s against a bound of 1.5.

It ended both bugs, in three runs of three each. CO4's move completed at 5.0 Mbit/s, with 24 MiB sent. CO5 had no failure, faults of at most 0.7 s, 158 to 206 MiB sent, and an agent of at most 141 MiB.

The bar was that the two tests of `paging::` be no slower. Each pair ran side by side, at a load of 33 to 96 on 32 cores. Seconds without the window, and with it:

| | huge pages | small pages |
| --- | --- | --- |
| Before the last condition; the two programs were built with unlike settings | 196, failed; 259, 265; 89, 96; 139, 134 | 234, 259; 116, 121; 96, 106; 202, 204 |
| The final code, built alike | 286, 286; 218, failed; 226, 233 | 71, 76; 181, 182; 82, 87 |

Moves no longer crawled. But the window was slower in 10 of the 12 pairs that ended, by a median of 4%, and both failures were on its side. So it stayed out.
Neither failure points at it: in one a connection timed out in the first move, and in the other the controller refused an order since the VM was on its way.

We guess that the 4% is the start at 128 KiB, whose short frames a guest of 16 MiB hardly outgrows. Next, measure that on a quiet machine, with a first window of 1 MiB.

## The second attempt comes back

A move that never ends costs more than 4%. With the second attempt on the shared pool of workers, CO5's script ran twice at a load of about 100: no move failed, they took 71 and 75 s, and no fault took over 0.7 s. Without it, 2 of 16 failed, in 135 s.
Both tests of `paging::` passed, once. In CO4's script, after a move at 27 Gbit/s, the next kept a link of 5 Mbit/s full and sent no page twice.

**It may slow small moves.** On an idle Zen 3, `many-small` had ratios of 1.76 and 1.68 with it, and 1.72 and 1.53 without. In a third pair, on a contended machine, they were 3.44 and 2.13. Twelve domains at 100 Gbit/s took 6.20 s with it and 6.57 s without, once.
A larger first window is still untried.

**It showed an older livelock.** The simulator's story of the one working connection never ended. An outage had filled a session of 64 streams, and each further dial had the destination close a replacement that had proved nothing, at last the one that worked.
Over more seeds that happened in 2 of 600 runs without the window, and in 31 of 800 with it. Now a full session dials no stream while a replacement has yet to fail, and the window holds no replacement back unless the path is slow. Then none of 800 runs hung.
A new urgent connection can still take such a replacement's place.
