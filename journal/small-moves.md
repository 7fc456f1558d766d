# What a small move costs besides its bytes

**Problem.** `many-small`, sixty VMs of 128 to 768 MiB over 50 Gbit/s from eight cores, took 2.1 times the wire limit, with pauses of up to 94 ms. The aim was 1.3 and 20 ms.
**The pauses now meet that, and the ratio does not.** Seven runs on a Zen 5 at a load of 45 to 85 gave 1.55 to 1.94, with a median of 1.75, and no pause over 14 ms. Two of 39a7c91 among them gave 1.87 and 2.04.

## The account

Medians of one move's steps in ms, from a trace on a busy Zen 5 with four moves at once. The smallest VM needs 16 ms on the wire.

| order and launch | the source's set-up | first connection | the other 17 | last acknowledgements | clearing the link | pause | postcopy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 18 | 8 | 8 | 32 | 2.7 | 1.3 | 3.5 | 2.3 |

We guessed that the link idled in set-ups and handovers. It does, but **the limit is CPU time.** In a drain of only the smallest VMs, the source's samples were 53% workers, 17% dialling (with P-256), 11% the runner, 10% reports and 8% precopy and its sampler.
On a quiet Zen 3 the link carried about 35 Gbit/s while the larger VMs left, and 22 for the smallest.

## On that Zen 3

Three runs each, in turn. Each row changes one thing from the second, which has the first five changes below.

| | ratio | longest pause, ms |
| --- | --- | --- |
| With none of those | 2.05, 2.12, 2.45 | 21 to 27 |
| **With all** | 1.85, 1.89, 2.27 | 31 to 57 |
| Without: [more than four moves at once](timing-a-drain.md) | 1.90, 2.02, 2.25 | 22 to 49 |
| Without: P-256 keys, for the library's P-384 | 1.87, 1.88, 1.90 | 50 to 80 |
| Without: no wait for TCP's delayed acknowledgements | 1.84, 1.86, 2.22 | 35 to 45 |
| Without: load and resume at a raised priority | 1.81, 1.85, 2.08 | 38 to 56 |
| Without: other moves go on through a long pause | 1.88, 1.89, 2.34 | 43 to 47 |
| Not kept: a handover does not reserve its path | 1.79, 1.87, 1.98 | 34 to 51 |
| Not kept: nor the link | 1.80, 1.83, 1.96 | 61 to 67 |
| Not kept: no move holds back a younger one | 1.82, 1.87, 1.92 | 57 to 120 |
| Not kept: neither order nor reservations | 1.76, 1.78, 2.02 | 70 to 187 |
| Not kept: a move leaves the queue 30 ms early, not 150 | 1.86, 1.87, 1.89 | 27 to 73 |
| Not kept: a sparser sampler, and more moves beside the probes | 1.93, 1.93, 1.94 | 39 to 55 |

So only the overlap shows in the drain's time, and no scheduling comes near 1.3. Two changes that do not show stay for what the trace shows: P-256 cut dialling from 40 ms to 30,
and the wait for delayed acknowledgements held a path for 40 ms in a few moves of each drain. An existing fleet keeps its P-384 until its certificates and authority are renewed.

## The pause's tail was the start of a thread

The overlap about doubled the longest pause. Its time lay between the decision to pause or load and the first line of the thread that does so, and a higher priority did not help.
A new thread maps its stack, and so probably waits for the address space's lock beside a dozen moves' threads and page faults. The three threads are now started with the move.

| on the Zen 5, at a load of about 100 | ratio | longest pause, ms |
| --- | --- | --- |
| 39a7c91 | 1.82, 1.94, 2.08 | 17, 19, 24 |
| Threads started in the pause | 1.73, 1.73, 1.86 | 29, 45, 62 |
| Threads started early | 1.84, 1.86, 1.95 | 7, 8, 23 |
| **And changes gathered for up to 10 ms into one report** | 1.81, 1.87, 1.93 | 8, 13, 21 |

The overlap has two more costs there: the largest agent peaks at 330 to 460 MiB for 180 to 230, and the longest postcopy takes 30 ms for 9.
With 24 VMs of 200 MiB and ten of 512 at 25 Gbit/s, where the cores suffice, the ratio is 1.15, 1.18 and 1.21, against 1.19, 1.20 and 1.22 at 39a7c91, and no pause is over 7 ms.

The commit "Keep a move queued while three ahead of it are sending" was meant to save that memory, and did not. Its ratio was lower in six of seven pairs, but ranged from 1.46 to 2.15, with a median of 1.66.
That is within this machine's noise, so it was taken out. It is worth a run on a quiet one.

## A domain's pause need not idle the link

It waits 30 to 70 ms for QEMU and libvirt, and needs only that a few messages meet no queue. With no reservation at all, the small VMs' median pause rose from 9 ms to 13 or more.
So the others still stop until the link is clear. Once a pause has sent nothing for 4 ms they go on, at 90% of its path's rate.
In `bench drain --scale 8` at 5 Gbit/s the link then idled for 1.35 and 1.55 s, against 1.70 and 1.94. At a load of 75 the longest pauses say little: 135 and 215 ms, against 104 and 182.

## What to try next

Nearly half of the source's CPU time for the smallest VMs is not the workers'. The best next step is one pool of workers and buffers for the whole host, which should also bound the agent's memory, and then handing a finished move's TLS connections to the next move on its path.
The second needs a wire feature, since each connection is bound to one move's ticket. [A later account](cpu-time-of-a-drain.md) shared the buffers, and found that fewer handshakes do not shorten the drain.
Fewer streams for a small VM would ignore its `streams`.
