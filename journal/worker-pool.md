# One pool of workers, on idle cores

## The problem

Each move had a worker for each stream. So a host with 64 idle cores compressed on 16, and drained real memory in 0.50 of the link's time. A host with none gave its moves 16 workers each all the same, and its tenants paid.
And where cores were short, real memory sometimes took longer than random, with the link idle.

All figures are from an idle Zen 3 with 32 cores, with TLS. **Most are single runs,** and runs of one build scatter by about 0.1 on eight cores. No page was wrong.

## The design

| part | why |
| --- | --- |
| Each session brings one thread, and borrows the others | A move must go on with no thread to be had, and with every helper stuck in another guest's memory. |
| The budget is the idle cores in `/proc/stat`, plus what the workers used, every 50 ms | Workers that share cores get less, so the budget falls until they share none. `SCHED_IDLE` does nothing from inside a cgroup. |
| Every move gets one worker; the rest go to one that converges, then to the oldest | A slow path must not idle. A move that was refused cores tells its policy so, as if it had yielded the link. |
| Up to four workers lease one stream while they compress | A lease after compressing would have needed a batch that is in flight on no stream, in the backlog, the pool and the simulator. A shared lease changes none of those. |
| The backlog counts up to four times over while workers are few for the budget | Sockets hold 3 ms however many cores are idle, which had capped the level. |
| Zstandard has `minMatch` 5, and level 3 is a rung | 0.325 and 0.315 of the bytes, against 0.332. Every release decodes both. |
| A destination tells its idle cores; the share of Zstandard halves while it has none | WideLZ takes less to decode than its bytes would to receive. Zstandard does not. |

These were timed only together.

## Idle cores

`real-host` with an eighth of its memory, writes and link, on eight cores, stands for 64 cores at 25 Gbit/s. It took **0.399,** with 59% of the bytes at Zstandard 1, 20% at 3, and the link 93% used. The bar is 0.40.
That is the roofline: 0.37 of the bytes cross.

As domains (`bench drain --contents real --shrink 4`, for 32 cores) it took 0.64. Its bytes need 0.45, and the link idled for 1.6 s of 5.3: before the first page, between the probes and the big domains, and after the last pause. Those do not shrink with the bytes.
Mixed memory on 16 cores (`--contents mixed --shrink 2`) took 0.83 and 0.78, of which its bytes need 0.62 to 0.64.

## Tenants

The same small drain, with eight cores on each host, and threads that never idle on them. Losses are the worst tenant's.

| busy cores of eight | | ratio | lost on the source | on the destination |
| --- | --- | --- | --- | --- |
| 6 | 4f8810de | 0.49 | 25% | 7.5% |
| | The pool | 0.59 | 15% | 7.4% |
| | And workers hop to the next core every 10 ms | 0.59 | 13% | 8.5% |
| 8 | 4f8810de | 0.51 | 46% | 27% |
| | The pool | 0.80 | 28% | 18% |
| | And workers hop | 0.76 | 29% | 19% |

Twelve domains of random memory, with no idle core, took 1.28 and cost 27% and 21%; libvirt's own work falls on those cores too.

**The bar of a tenth is missed.** The agents took 13 CPU-s in 6.4 s, which is an eighth of the 16 cores, and the kernel's packets come on top. Stretched to a ratio of 1.3, the mean would just be under a tenth.
But the worst tenant loses about twice the mean. We expected hopping to even that out, and it did nothing. Our guess is that the uneven part is the runner's and the packets' time, which does not hop.
What is left to try is a budget of CPU time in place of one of workers, since two workers are already too many for eight cores.

## Eight cores

`bench drain --contents real`. The two halves ran on two machines of one kind.

| | ratio | GB | lost work, s |
| --- | --- | --- | --- |
| 4f8810de | 1.04 | 17.8 | 0.80 |
| The first pool | 1.15, 1.09 | 19.1, 19.0 | 0.52, 0.54 |
| That, with every core and no claim by a handover | 1.01 | 18.6 | 0.51; the longest pause 122 ms against 63 and 92 |
| 4f8810de | 0.94 | 17.8 | 1.50 |
| With the three repairs below | 1.09 | 18.5 | 0.69 |
| And each level from a quarter of its backlog | 1.03 | 17.2 | 0.51 |
| From a twelfth | 1.11 | 15.8 | 0.60 |

The first pool left a tenth of the cores idle, since a worker also waits for locks. It gave the move that had the link only two sets of buffers while another's frames waited. And a handover halved the cores until its move was over, where the pause is enough.
A quarter of the backlog took 0.85 against 0.78 on mixed memory, so the thresholds stay.

**So on eight cores the pool is no quicker than 4f8810de, and perhaps a tenth slower.** Four more runs in turn gave 1.02 to 1.06 against 0.92 to 1.12, and the same lost work in the middle, so the gain in that is not established either. It hashes 4.5 GB to [spare the hot guest](cost-of-precopy.md), which 4f8810de refused to do without idle cores.

**The bar of 0.65 is out of this machine's reach.** It leaves 8 cores 4.6 s for 25 GiB, or 1.45 CPU-s a GiB, and the source takes 2.2. In a profile the codecs were 14% of its cores, reading 7%, hashing 2%, and idle 14%.
Most of the rest is the socket's copy, AES, packets and interrupts: by our estimate 1.5 CPU-s for each GiB on the wire. So Least, Low and Medium all cost about the same in all, as the last three rows show. The floor is about 0.88, and only a cheaper byte on the wire lowers it.

## Why compression lost

Three causes, the first two found by reading and shown by tests. In none of today's 20 timed drains of domains did a move need a second attempt, 4f8810de's two included, so those say nothing of the repairs.

1. **The planner cancelled moves.** A source that is short of cores fills no path, so most trials gave no rate. One that met a stall, as when QEMUs start on the destination, called its path slow: we logged 2 Gbit/s of 25. Only a full path is tried again, so that stood.
   And the planner took a path with no rate for twice as fast as the best, even once it had been tried. Either made a redirect seem to pay. The engine now withdraws the rate of a slow path that it does not fill, and the planner redirects no move that reports none.
2. **A cancelled move left its queue behind.** A path's share of the qdisc was read only by its own moves, and other paths count it as backlog. So after a cancel, up to 10 ms of a queue that was gone would keep every other move at Zstandard, on eight cores, with the link mostly idle.
3. **Big domains wait for probes that cannot report.** The link and the cores stand still for 0.3 to 0.4 s, three seconds in, while the first big domain is prepared. **That is not repaired.**

## Wrong guesses

- That the level's rule ran away, since a backlog is measured in time at a rate that compression lowers. The trace showed the opposite: 87 to 93% of the bytes had Least or Low.
- That the codecs are what eight cores are short of.

## A trickle beside a hot guest

In a third of the drains of real memory, [the hot guest needed twice the rounds](a-drains-idle-time.md#big-domains-as-fillers), and other moves ended in the middle of them. Every move was owed one worker, so three of them could take three cores of eight.
While a converging move lacks cores, each other now gets one task every 20 ms. `bench drain --contents real`, eight runs each, in turn, with this change alone:

| | drain, s | the hot guest's rounds | its GB | its lost work, s |
| --- | --- | --- | --- | --- |
| One worker each | 8.05, 8.31, 8.65, 8.66, 8.71, 8.84, 9.01, 10.20 | 4 to 9 | 6.6 to 6.9; twice 8.6 and 9.6 | 0.35 to 0.99 |
| **A trickle** | 8.14, 8.18, 8.24, 8.56, 8.78, 8.79, 8.98, 9.00 | 4 or 5 | 6.5 to 7.0 | 0.35 to 0.58 |

**The median is the same, 8.7 s.** The slow case came in none of eight runs, against four of fourteen without it, which is too few to be sure. The longest pauses were 57 to 163 ms, against 57 to 149.
So this does not explain why 4f8810de is quicker. [A profile does](a-drain-of-real-memory.md).
