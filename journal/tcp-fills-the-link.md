# Leaving congestion control to TCP

This is as it stood at `a9b7608`, when it was still 3 to 6% slower on a clean 25 Gbit link than the design that it replaced. [One trial](one-trial.md) has since replaced its votes.
Unless they say otherwise, figures are from a quiet 32-core EPYC, three runs each.

## The problem

The first release steered the link with seven coupled loops, and real jitter drove them down to a few percent of it. In the lab it used
[0.27 to 0.32 of the link on `jitter`, and 0.33 to 0.50 on `zeros`](noisy-links.md) (on a busy machine). Every loop fed on a rate that another had lowered, and
nothing ever asked the path what it could carry.

## Two candidates

**Plain** (`9adbf8b`). No window and no pacer. A writer waits for room in its socket, with `TCP_NOTSENT_LOWAT` set to two frames, and CUBIC does the rest. All that
is left of ours is the order of moves. It cannot get less than TCP gets, because it is TCP.

**Paced** (`93f66d6`, and kept). The same, but while a guest waits for pages its path is paced to 97% of what plain TCP was getting. A rise in RTT only pauses the
pacer, and never lowers that capacity; if the pauses cost 15%, TCP measures again.

| `fault-storm`, in turn | fault p50, us | fault p99, us | `wire_ratio` |
| --- | --- | --- | --- |
| Plain | 991 to 1,311 | 6,143 to 6,655 | 1.28 to 1.40 |
| Paced | 235 to 271 | 655 to 1,087 | 1.33 to 1.50 |
| The first release | 239 to 279 | 719 to 1,247 | 1.23 to 1.32 |

The paced runs wrote a trace, and were from before the last tuning. Plain TCP keeps its queue in the qdisc, and a fault waits in that. We also thought of a window of
twice the bandwidth-delay product, and did not build it: behind someone else's queue a window shrinks with the rate that it causes, which is the old collapse again.

A frame now waits for its turn *after* it is built, so it is charged its real size. That removed the refunds, and with them the cost of zero pages. Batches grow as their
pages shrink: with that, `zeros` went from 0.43 of the link to 0.95 (single runs on a busy machine).

## Whose turn

One move should have the whole link, unless its path cannot take that. The old design asked a ping whether the link had room, and jitter said no. The kernel knows:
`SO_MEMINFO` gives the bytes of a socket that wait in the qdisc. A path whose sockets are full while the qdisc is empty is slow, and runs beside the rest. A wrong answer
shares the link as TCP would, which costs a hot guest its convergence but leaves no link idle. [The simulation](link-simulation.md) shows the price of the other mistake: a slow path
that has never been measured waits behind a fast one.

## The writers

The old design wrote through two to eight threads of its own, since overlapping writers make a veth reorder packets. We tried to get the same with a plain limit on how many streams write at once (`quiet`):

| at once | `wire_ratio` | GB sent, for 8.59 |
| --- | --- | --- |
| 2 | 1.34 to 1.50 | 8.64 |
| 4 | 1.12 to 1.26 | 8.68 to 8.72 |
| **No limit** | **1.09 to 1.11** | 8.88 to 8.91 |
| The first release | 1.06 to 1.08 | 8.69 to 8.82 |

In a later trial, 7 gave 1.09 to 1.15, and a limit of 3 or 5 only while the link was full 1.09 to 1.18, against 1.10 to 1.12 with none. Handing a turn to a sleeping thread costs as
much as the write, as [the old entry](one-writer.md) had said. So the limit went, and the link carries 2% of spurious retransmissions again. Whether a real NIC reorders so is not known.

## Where it stands

At `dc22c8f`, in turn with `c4d8218`; medians, with the worst run in brackets. The new build also has deltas, and sends more rounds to spare the guest.

| workload | `c4d8218` | now | bar |
| --- | --- | --- | --- |
| `jitter`, link use | | 0.971 (0.968) | 0.85 |
| `jitter`, fault p99 | | 9.2 ms (15.4) | 15 ms |
| `zeros`, link use | | 0.985 (0.985) | 0.90 |
| `host-uneven` | | 1.208 (1.346) | 1.30 |
| `quiet` | 1.060 (1.062) | **1.092** (1.099) | no worse |
| `host` | 1.107 (1.113) | **1.174** (1.180) | no worse |
| `host`, longest pause | 5.8 ms (9.6) | **12.0 ms** (16.3) | |
| `fault-storm` | 1.220 (1.233) | **1.280** (1.308) | no worse |
| `fault-storm`, fault p99 | 767 us (767) | **879 us** (1,055) | no worse |

Two of `quiet`'s three points are the retransmissions. In `fault-storm` a trace shows most paced samples short of frames and not of link, so the path from the one dispatcher to the
socket is the suspect. A trace of six runs of `host` (1.16 to 1.42) found the cause there. On equal links the judgment of which paths are slow flips a dozen times a drain, because on a busy host the
sockets can be full while the qdisc is empty. Moves then share the link, the big guest stops converging, and in two runs the planner cancelled moves to send them elsewhere. The qdisc alone
is too weak a sign. Not yet tried: to count the link as full also when all moves together deliver nearly the most that it has carried.

[On separate machines](../docs/results-multi-host.md) the collapse is gone, but a source still falls under a quarter of plain TCP at times, mostly where several send to one destination.

## Wrong guesses

The worst was to delete the old pacer's tests with the old pacer. A second reader put their cases to the new one, and a garbage sample closed a path for 676 s. A frame now waits 100 ms at most.

1. *"When pacing falls short, go back to plain TCP."* On a busy host late wake-ups alone cost 15%, so `jitter` spent most of its postcopy unpaced, with a median fault of 13 ms. Now the tolerated queue
   and the burst double first.
2. *"The median sample is the capacity."* A busy host's hiccups only ever lower a sample, and it read 8 to 12% low. The best mean of 8 then read 4% high on a shaped link, which a test caught. It is the best mean of 16.
3. *"Keep the last 64 samples."* On a path that drops to a fiftieth, that is many seconds of a rate that is gone. Samples now expire by age.
4. *"Skip the slow streams."* On a slow path nearly all of them look slow at first, and the move waited for the one that did not. `path-turns-slow.toml` missed its deadline in 4 of 25 runs before this
   and the last were mended together, and in none of 35 after.
5. *"A path's own bytes in the qdisc show whether the link is full."* Not when four moves share it. Each then passed for slow, for good.
