# Judging a path by one trial, and sharing a destination

**Not all of it is met.** `fault-storm`'s fault p99 is about 780 us against a bar of 700. In the model a move starved in 1.7% of fresh fleets against a bar of 1%, until [five causes were mended](starvation.md).
A source can also still crawl for its first 3 s at a fresh destination that has others.
Unless they say otherwise, figures are from a 32-core EPYC with TLS, three runs each.

## The problem

[The scheduler before](tcp-fills-the-link.md) voted all the time on whether each path could fill the link, and the vote flipped a dozen times a drain. A fast path that was measured beside slow ones read
as slow, so a hot VM took a slow one and lost a second. Other moves' queues made pauses of 43 to 58 ms. And four sources that each paced to their own share kept their destination's queue full, so that guests waited up to a second.

## Whose turn

A study tried strict order, plain sharing, gates on the qdisc, a token bucket, and a verdict that is kept. Gates and buckets took twice the wire limit on a busy host, and plain sharing made long pauses. So the verdict is kept:
a new path has the link for 80 ms, which gives its rate and its bottleneck. The table at the top of `link/scheduler.rs` has the rest.

The planner lost three rules: a hot VM's wait for slow paths, the test for a reading that is only a share, and the lower bound for a path that was never full. A hot VM now starts at once, and gets the link when its cold pages have gone.
Its first round is then slow, so the policy judges whether it can converge by its path's rate. A waiting worker sleeps and asks again, which removed the wait queues and their wake-ups.

| | before (`2146033`, on a noisier host) | now (`6c334c6`; `45464ca` for the last two) | bar |
| --- | --- | --- | --- |
| `host`: ratio | 1.10 to 1.15 | 1.085 to 1.092 | 1.13 |
| `host`: lost work; longest pause | 0.08 to 0.19 s; 12 to 20 ms | 0.05 to 0.06 s; 4 to 5 ms | 0.1 s; 10 ms |
| `host-uneven`: ratio | 1.14 to 1.52 | 1.13 to 1.19 | 1.22 |
| `host-uneven`: lost work; longest pause | 0.05 to 0.97 s; 19 to 29 ms | 0.04 to 0.10 s; 5 to 12 ms | 0.1 s; 15 ms |
| Three drawn drains: longest pause | | 4.5 to 6.7 ms | 15 ms |
| `fault-storm`: ratio; fault p99 | 1.19 to 1.30; 815 to 5,119 us | 1.19 to 1.20; 847 to 975 us | 1.22; 700 us |
| `jitter`: link use; fault p99; CPU-s a GiB | | 0.96; 14.6 to 17.9 ms; 8.1 to 8.6 | 0.85; 15 ms; 10 |

The simulated night of 400 hosts takes 3.84 h against 3.82, over 59 seeds. The difference is 0.012 h, with a standard error of 0.029.

The code did not get smaller. Without its simulation the link had 1,320 lines and now has 1,920, for the trial, the handover and the shared destination. With its tests it went from 3,160 to 3,050.

## The tail of a fault

| `fault-storm` | fault p99, us | ratio |
| --- | --- | --- |
| At `45464ca` | 815, 943, 1,023 | 1.19 to 1.21 |
| Pace at 95% in place of 97% | 831, 863, 943 | 1.20 to 1.23 |
| Frames half as long | 799, 815, 863 | 1.19 to 1.20 |
| **Half the burst** | 687, 783, 783 | 1.20 to 1.21 |
| All three, with frames of 0.6 | 719, 895, 1,631 | 1.20 to 1.22 |

With half the burst and 95%, `jitter`'s p99 was 13.8, 14.6 and 16.9 ms. It was not run with half the burst alone. Its CPU fell when busy-polling learnt to stop while waits are long, frames grew with the jitter, and pings were spaced by the RTT.
Those were not measured apart.

## Several sources

The destination counts what comes in, and names an even share of the most that it has seen. Each source paces between 85% of that and whatever leaves a queue of 5 ms. Two other designs were only reasoned about.
Giving sources turns wastes a destination that is faster than any one of them. A window of bytes in flight collapses behind someone else's queue.

Five machines of 4 cores, capped at 600 Mbit/s with 4 ms of jitter each. Four VMs of 192 MiB go to one host at once, in postcopy (`scripts/link-use move --fan-in`). An even share is 150 Mbit/s. Speeds vary between such machines.

| | moves | a guest's longest wait | longest pause | streams replaced | a source's worst 3 s |
| --- | --- | --- | --- | --- | --- |
| `a9b7608` | 12 | 877 ms | 174 ms | 60 | 107 Mbit/s |
| Any slow ping is a queue (`ad8bda3`) | 12 | 73 ms | 36 ms | 0 | **20** |
| Jitter is tolerated, and more when stuck at the floor (`9fe7dab`) | 12 | **705 ms** | 47 ms | 119 | 111 |
| **That, only while the destination is not full** (`45464ca`) | 52 | 81 ms | 33 ms | 2 | 107 |

No move failed and no page was wrong. The second row took jitter for a queue while a fresh destination's peak was still low. In the third, each source that gave way raised the queue for the others, until all had.
The model showed neither before the machines did. A source that gets under half its share, such as one with a single stream, asks for the same pacing; only the model has tried that.

**Moves in all directions are worse.** With six at a time between random hosts of the same five, all 116 completed, but 39 guests waited over 0.25 s, the longest 786 ms, and the longest pause was 761 ms. Two sources got 28 and 31 Mbit/s in the run's first 3 s;
after that no 3 s was under 75. The likely cause of both, not traced: a host that also sends keeps its own link full, so its fetches and pongs wait in a queue that no source can shorten. `a9b7608` was not run so.

## The model in place of the simulation

[The simulation](link-simulation.md) modelled CUBIC and each writer thread in 1,560 lines, and those threads are gone. `link/tests/model.rs` has 410: FIFO queues, and TCP as a window, for several sources at once. Each hand-made
case of the simulation is kept with its limits. The drawn test keeps its measure and now fails above 1%. **The model is kinder:** it has no loss, no foreign traffic, no late threads, and RTTs of at most 20 ms. So its figures cannot be compared with the old 6.4%.

A move starves in 1 or 2 of the 200 fleets of `make test`, which were used in tuning, and in 34 of 2,000 fresh ones, so `make simulate-link` failed ([it is now 0.9%](starvation.md)). Of ten that were read, four were sources that were slow to find room at a shared destination
whose rate swung. The others waited behind a path that passed for fast, or were paced at a rate that had since risen. A quicker increase, with a veto on fast verdicts far under the best rate, gave 25 of 1,500 and was dropped.

## Wrong guesses

1. *"Full sockets show a full link."* Only as many workers run as it takes, so the qdisc can have a queue while the sockets have room. Trials then timed out, moves shared the link, and `host` took 1.19 to 1.21. That queue now counts as a backlog.
2. *"The median of the acknowledged rate cannot overshoot."* It read 33 Gbit/s of 25, probably while a destination caught up. The rate of sending now bounds it. Readings still fall up to a quarter short, so fast paths report the best of theirs.
3. *"A crowded hot guest should always get the link."* On a path of 3 Gbit/s that idles 22. It now does only if its path has a quarter of the best rate.
4. *"A trial is alone."* A guest in postcopy is never held back, and the two made a queue together. Such a reading no longer counts for fast.
