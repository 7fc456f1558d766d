# Choosing the level of compression

## The problem

With [WideLZ](widelz.md) in the old rule, a Xeon drained `real-host` in 0.75 of the link's time against 39a7c91's 0.79. A log of the choices showed 27% of compressible frames going raw, while the source's cores were half idle.

**The bar of 0.8 of 39a7c91's time is missed.** On a quiet Zen 3, `real-host` takes about 0.94 of it, now that the level follows [the backlog alone](#the-backlog-alone). A rule of CPU costs came first.

## The rule of costs

Wire ratios. The Xeon's load was 35 to 100 on 32 cores, so its runs scatter by 0.1 or more, and none of these gains is established. *One guest* is `real-25g` with eight cores a host.

| change | why | by itself |
| --- | --- | --- |
| A socket that drains wakes a worker | One was woken only if all slept, and one that compresses is away for up to 2 ms | `real-host` 0.70 against 0.74, in one run each, under the integrator below |
| The backlog is averaged over 32 frames | It is read every 2 ms, or 20 frames, so the levels overshot both ways | One guest, averaged over 16: 0.63, 0.65, 0.76, against 0.62, 0.65, 0.70 |
| And the two fast levels need half as much backlog | To widen the band in which the level holds | Over 16: 0.60, 0.72. Over 48: 0.62, 0.64, with 4 to 6% of frames raw, against 12 to 26% |
| A move counts the queue of all the paths that fill the link | A younger move saw none, and sent raw pages into a full link | Not timed. Seen in the log, and in the scheduler's model. |
| A destination that is behind bars only Zstandard | WideLZ's strong levels decode about as fast as its weak ones | Not timed |
| With no backlog, the level that saves the most CPU time | The strongest that beat raw was taken | Zen 3, four cores, the first coder: the weaker level 0.92, the stronger 1.17 |
| A byte on the wire counts as twice its write, not 2.5 times | The cheaper codec passed the old mark | In the model, one core at 100 Gbit/s lost 45% to raw |

## Tried, and left

| design | result |
| --- | --- |
| An integrator: a strength that creeps up under a backlog, and falls without one (8ffd2b31) | `real-host` 0.70 against 0.66. At half its size 0.83, 0.85, 0.90, against 0.69, 0.74, 0.90. We expected it to mix only neighbouring levels. It swung over all of them, since it falls at every gap, whatever the cause. |
| Halving every threshold | One guest 0.78 against 0.65 and 0.70, with 45% of frames raw: more gain, more overshoot. |
| Never less than Low; than Medium | One guest 0.67; 0.66. No better, and it would cost where the cores are the limit. |

## Its result

On the quiet Zen 3, with AVX2, in turn. The new build also has the page path's other changes, such as vector AES.

| workload | 39a7c91 | the rule of costs |
| --- | --- | --- |
| `real-host` | 0.79, 0.82, 0.84 | 0.75, 0.86, 0.93 |
| Redis, 100 Gbit/s, eight cores | 2.49 | 2.02 |
| A JVM of 2 GiB, 3 Gbit/s, two cores | 0.45 | 0.43 |
| Random memory, 25 Gbit/s, four cores | 1.057 | 1.062 |

Later runs of that rule took 0.76, 0.89 and 1.22 on `real-host`: slower than 39a7c91, and unsteady.

## Why it was unsteady

We logged every frame on the Zen 3. The source's eight cores were full in every run, and so was the link. Yet the median backlog was only 40 to 200 us, and the two fast levels needed 150 and 250.
As a link fills, a byte on it costs more CPU time (0.55 CPU-s a GiB at 90%, 0.97 when full), so busy cores never get ahead of it. That left the choice to the rule of costs, under which raw, Least and Low were nearly tied.

Jitter also lets frames be large at 25 Gbit/s. One raw frame made the next large, and a large one goes raw, needed twice the backlog, and used up any probe that fell on it.

| `real-host`, the rule of costs | ratio | GB sent | bytes in large frames |
| --- | --- | --- | --- |
| As it was | 0.80, 0.85, 0.93, 0.95 | 18.9, 19.5, 18.7, 20.6 | 15, 12, 18, 33% |
| Never less than Least | 0.81, 0.86 | 19.1, 18.8 | 8% |
| Than Low | 0.74, 0.77; 0.85 under a profiler | 16.7 to 17.0 | 8% |
| Than Medium | 0.88 | 14.4 | 7% |
| Than Low, and no move waits for an older one on another path | 0.81 | 16.7 | 5% |

A floor of Low is best there, and costs elsewhere: Redis at 100 Gbit/s took 2.43 against 1.80 raw (2.32 with Least), and `real-25g` 1.03 against Least's 0.81.
Compressing large frames too took 1.5 and 2.4. That build probably broke the limit on a compressed frame's length, so it says nothing of the idea.

## The backlog alone

The rule of costs, its probes and its clocks are gone. The fast levels start at a short backlog, averaged over 64 frames. The destination's queue is taken off each reading.
Frames are large only after 64 in a row have had no level, and a large one needs no more backlog than another. So the level follows from the recent queues, whatever came before.

On a second Zen 3, in turn, with [the cheaper search](widelz.md#a-cheaper-search). Least, Low and Medium began at 30, 80 and 670 us. Every page was right.

| workload | 39a7c91 | the backlog alone |
| --- | --- | --- |
| `real-host` | 0.77, 0.82, 0.85 | 0.75, 0.76, 0.79, with 1% of the bytes in large frames |
| `real-25g` | 1.11 | 0.91, 1.00 |
| Redis, 100 Gbit/s, eight cores | 2.64 | 1.71, 1.88 |
| `real-10g` | | 0.56 |

| one change to that | `real-host` | elsewhere | |
| --- | --- | --- | --- |
| Medium from 250 us | 0.77, 0.78 | `real-10g` 0.54; `real-25g` 1.02 | Kept |
| Least from 10 us, Low from 30 | 0.78 | `real-25g` 0.90, with 9% raw in place of 39 to 57% | Kept, but Low from 50 us: at 30 the model's single core compresses too hard |
| The destination's queue leaves 200 us of the backlog | 0.77, 0.83 | Redis at 100 Gbit/s 2.52 | Left |

The final three thresholds were not timed together here, nor the new rule without the cheaper search. On the busy Xeon, with half the memory, `real-host` took 0.73 at the first thresholds and 0.81 at the lowest, against 39a7c91's 0.94, in one run each.
Redis at 100 Gbit/s took 1.71 to 1.86 there, against 1.61 and 1.78.

**The price:** with no backlog, frames now go raw even where a written byte is very dear. In the model, one core that pays 1 ns a byte loses a gain of 15% or more.

## Why the bar is missed

A ratio of 0.63 is 5.1 s, in which the link carries under 15 GB. That needs Medium, with which the source takes 2.25 CPU-s a GiB where eight cores allow 1.6.
Low leaves 16.7 GB, so its floor is about 0.69. At Low the codec is 32% of the source's time, so a tenth off the codec is 3%.

Compressing ahead would lift the limit, but the agent's budget of memory has room for about 450 MB here. That is 4% of the pages, for under 2% of the time. It is not built.

## What to try next

A quarter to two fifths of the bytes still get Least while the link is full, since the lab's shaper lets 1 MB pass before any queue shows. The rate that is sent, against the link's own, would show that sooner than a backlog does.

## Wrong guesses

- We expected the destinations' four cores to be the limit. They are only while one move is left.
- We took a full link to mean a backlog.

## As landed

At 6197ffef on the quiet Zen 3, in turn and after a warm-up each: `real-host` 0.73, 0.73, 0.72, against 39a7c91's 0.83, 0.81, 0.79. The warm-ups gave 0.76 and 0.81.
