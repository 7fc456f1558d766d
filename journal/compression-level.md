# Choosing the level of compression

## The problem

With [WideLZ](widelz.md) in the old rule, a Xeon drained `real-host` in 0.75 of the link's time against 39a7c91's 0.79. A log of the choices showed 27% of compressible frames going raw, while the source's cores were half idle.

**The bar of 0.8 of 39a7c91's time is missed.** On a quiet Zen 3 there is no gain at all on `real-host`. On the Xeon, which was never quiet, runs with the final codec took 0.66 to 0.92.

## The changes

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

## The result

On the quiet Zen 3, with AVX2, in turn. The new build also has the page path's other changes, such as vector AES.

| workload | 39a7c91 | now |
| --- | --- | --- |
| `real-host` | 0.79, 0.82, 0.84 | 0.75, 0.86, 0.93 |
| Redis, 100 Gbit/s, eight cores | 2.49 | 2.02 |
| A JVM of 2 GiB, 3 Gbit/s, two cores | 0.45 | 0.43 |
| Random memory, 25 Gbit/s, four cores | 1.057 | 1.062 |

## Why the bar is missed

A ratio of 0.65 allows the source's eight cores 1.8 CPU-s a GiB, and needs the link to carry about 0.6 of the bytes. In a profile on the Zen 3, with the first coder, the source took 2.1, and about 1.5 of that was not the codec.
That leaves 0.3, which buys Least and not Low. So the cores are the limit, frames get the cheapest levels, and 0.69 to 0.76 of the bytes still go. The final build was not profiled there.
Compressing before the drain would lift that limit, and is not built.

## What to try next

Log the levels on a quiet Zen 3, and time a floor of Low there. Vector AES made a write cheaper, so the rule for no backlog may now choose raw, and a raw frame lets the next be a large one, which is never compressed.
The link was 82 to 92% busy, so fewer bytes should pay even at the same CPU time. If they do not, only compressing ahead is left.
