# Simulating the link

**This simulation went at `f286cd5`,** for [a smaller model](one-trial.md#the-model-in-place-of-the-simulation). What follows is as it stood at `a9b7608`.

The first scheduler was tuned on a path with no noise, and on real machines it fell to 1-5% of the link. So its successor runs in a simulation of paths that nobody chose.
The bar: in 10,000 paths, no move gets under half of its fair share for more than a second or 50 round trips, whichever is longer.

**The bar is not met.** A move starves on about 6% of 10,000 paths. Most of those have several moves, one of which waits for another when it need not. With one move a path, it is 3 in 1,500.

`make simulate-link` runs 10,000 fresh seeds in about 20 CPU-minutes, and prints the worst. `make test` runs 400 fixed ones. Both fail only if things get clearly worse than they are now
(8% of paths, or 3.5% for moves that waited for no other), so **a pass does not mean that the bar is met**. The code is in `crates/engine/src/link/simulation`.

## The model

The scheduler, estimator, controller, pacer and the granting of turns are the real code. Around them, event by event:

| part | what is drawn from the seed |
| --- | --- |
| Moves | 1 to 5, to 1 to 3 destinations. They start and end, enter and leave postcopy, have gaps between rounds, and have pages that shrink to as little as 0.2% |
| Writers | 16 a move, with build time, write time, wake-ups of 5 to 100 µs, and up to 5% of those late by up to 5 ms |
| Faults | 1 to 16 vCPUs, each of which waits for its answer. Answers and pings cross the same queues as pages |
| TCP | CUBIC, HyStart, restart after idling, TSO, TCP Small Queues, `TCP_NOTSENT_LOWAT`, SACK, and a timeout of 200 ms |
| The host's link | 100 Mbit/s to 100 Gbit/s, with a FIFO or a fair qdisc |
| Each path | Its own rate, an RTT of 50 µs to 50 ms, a buffer of 100 µs to 50 ms, three kinds of jitter, loss of up to 1%, cuts, and queues on the way back |
| Either | A shaper's burst, rates that jump between a tenth and four times, up to 32 other TCP streams, and unresponsive traffic of up to 90%, on and off |

It leaves out the pool's choice of stream and its watchdog, the destination's CPU and receive window, a limit on the source's cores, compression's cost, and backoff of TCP's timeout.
The threads of `source/` are written again as events, so the two can drift. The model of TCP has not been compared with a real kernel's traces.

## The measure

Each scenario also runs with no scheduler: every move sends at once, on its 16 streams. What a move gets there, in bins of 50 ms, is its fair share. A move that should wait its turn is judged
together with those ahead of it. The scenario says who those are (the same destination, or both paths at least 90% of the host's link), and the scheduler is not asked.
A spell ends only after 150 ms at half or more, so that a probe does not reset the clock.

My first measure was stricter: it added up all spells within twice the time allowed. That fails two separate spells of 0.55 s, which the bar allows, so it is now printed beside the bar.

The check can fail: `a_controller_that_never_measures_again_is_caught`. It also fails by chance. Plain TCP against itself, with other random numbers, starved on 1 to 3 of 1,500 paths in one-off runs,
since one early exit from slow start lasts for seconds. So not even plain TCP would score 0 in 10,000.

## Figures

Paths on which a move stayed under half of its share for too long:

| | at 93f66d6, seeds 0 to 1,500 | now, the same seeds | now, 10,000 from 131057239 |
| --- | --- | --- | --- |
| **The bar** | 165 | 77 | **586** |
| Of those, though it waited for no move | 85 | 23 | 199 |
| Of those, with all moves together under half | 55 | 10 | 102 |
| With spells added up | 265 | 104 | 790 |

Tuning for real runs went on meanwhile. With that, at 6fab42f, the same 10,000 give **642**, 207, 123 and 875. The other figures here are from before it.

Over the 10,000:

| percentile of paths | 1 | 10 | 50 | 90 |
| --- | --- | --- | --- | --- |
| Bytes, over plain TCP's | 0.57 | 0.84 | 0.97 | 1.00 |
| The median queue that a fault meets, ms | 0 | 0.002 | 0.39 | 13.6 |
| The same with plain TCP | 0 | 0.009 | 1.9 | 19.9 |
| Its 99th percentile, ms | 0.04 | 0.92 | 31 | 415 |
| The same with plain TCP | 0.04 | 1.0 | 98 | 602 |

The long tails are lost answers, which wait for TCP's timeout. The gains cost faults something. At 93f66d6 the median path's median queue was 0.23 ms, and on the same seeds it is now 0.44.
On a simulated path like jitter.toml's, the 99th percentile went from 6-8 ms to 11 (that includes changes made for real runs meanwhile). A quiet path of 25 Gbit/s is probed no more often than before.

## Flaws that it found, and that are fixed

1. **Probes came too rarely on a path that changes.** One every 600 ms allows no miss in a second, and there was none at all while the rate was low. Now the interval starts at 75 ms after a change, and doubles.
2. **Probes failed though there was room.** A sample's first RTT still had the old rate. Now a sample starts an RTT after the change.
3. **A wrong rate made samples rare.** When answers to faults left a frame every 20 ms, 32 acknowledgements took 640 ms. Now a sample waits 80 ms at most.
4. **Pacing behind someone else's queue gave up the link for nothing.** The rate stayed at 1 Gbit/s while plain TCP climbed to 4. Now pacing gives way to plain TCP unless it cuts the RTT by a quarter.
5. **Pacing froze TCP's ramp.** On a long path with a shallow buffer, guests that came and went kept the rate where it began, and each one restarted the sample. Now pacing starts only once plain TCP makes a queue.
6. **Two guests in postcopy took turns by frames**, so the one with small frames got almost no bytes. Now they get equal bytes.

## What is left

- **Order across destinations.** Whether a path can fill the host's link is assumed until it is judged, and a path that is held is never judged again. So a move on a slow path may wait behind a fast one.
  The link stays full meanwhile. This is over half of the misses: on 1,000 paths, never holding a move for another destination's gave 28 in place of 65. But then moves to equal hosts would share the link evenly,
  which is what the order is there to prevent. Giving each new path a short turn alone (91 against 94 of 1,500), comparing capacities (62 against 65), and both (67) gained nothing. A shaper's burst or other traffic fools a short trial.
- **One move at a time has 16 streams.** Where loss or the window limits each stream, three moves at once would get three times as much.
  The worst path of all (seed 131060018, 3% of plain TCP's bytes) is cut again and again: the first move's streams lose their windows early, and it holds back one whose streams were luckier in the reference.
- **TCP's latecomers.** A move that starts beside a running one leaves slow start early, and on a long path it takes seconds to catch up. In the reference it had started with the others.
- **Noisy probes.** With jitter and other traffic on a slow path, several probes in a row can still fail.

## What did not work

- Going back to plain TCP as soon as one probe succeeded was the fairest (2 of 1,500 paths with one move, against 10). But a shaper's burst passes a probe, so on a path like the lab's the queue's
  99th percentile went from 7-12 ms to 28-34.
- Spells of plain TCP that double in length, no pauses during a probe, and measuring again when the rate is too high each added little or nothing once the fixes above were in.
- Three faults of the model looked like the scheduler's. Answers to faults came at a fixed rate, however slow the path. The fair qdisc was fair only to pings. HyStart used the smoothed RTT.
  Mending the first also meant counting answers as bytes that the move delivered, in both runs.
