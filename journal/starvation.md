# Why moves starved in the link's model

## The problem

In [the model](one-trial.md#the-model-in-place-of-the-simulation), a move got under half of its fair share for a second in 1.7 to 2.6% of fresh fleets, against a bar of 1%.
We printed each path's verdict and pacing beside its rate, for 30 of the fleets that failed. Most had one of five causes.

| cause | fix |
| --- | --- |
| A slow path passed for fast: its deep buffer took the link's whole rate for the length of the trial. | A trial that sends 15% more than is acknowledged has found a slow path. |
| The same, from a queue in the qdisc that was not the path's own: another path's last frames, a guest in postcopy, or two frames after a burst of ACKs. | The trial waits for others' frames to drain, any other sender spoils a reading, and a queue is at least 160 KiB, not 64. A path with under 0.6 of another's rate does not wait for it. |
| A fast path slowed by less than 40%, or the link grew, and the verdict stood. | A new trial, after 300 ms with the link partly idle. |
| A guest in postcopy with little to send waited for the pacer behind another move's frame. That counted as a backlog, which held the other move for 8 ms. | It no longer counts. |
| Sources at a fresh destination began at 10 MB/s, and gained a quarter every 100 ms. | Slow start, until the first queue. |

The model, its draws and its measure are unchanged. Three new cases in `link/tests/order.rs` fail on the scheduler before.

| scheduler | seeds | fleets in which a move starved |
| --- | --- | --- |
| Before | 1,500 from 1000, which were then used in tuning | 33: 2.2% |
| All but the rule of 0.6 | 4,008 fresh ones, from 373532238 | 32: 0.80% |
| All | 6,000 fresh ones, from 190273726 | 59: **0.98%** |

**So the bar is met, but barely.** At 0.9%, about one run of `make simulate-link` in four draws 2,000 fleets that fail it.
Of those 59, about 17 waited behind a guest in postcopy whose slow path had passed for fast, on bursts that filled the qdisc for half of its trial. No trial runs while a path is paced.
About 15 were slow to find room at a shared destination, and 13 were paced at a rate that had since risen.

## Harsher networks

A second reader had found the model [kinder](independent-check.md#the-links-simulation) than the simulation that it replaced. A second drawn test now adds what was missing: RTTs of up to 50 ms, buffers from 0.1 ms,
loss of up to 1%, up to 32 streams of someone else's TCP, traffic with no congestion control, workers that wake late, and the bytes of page faults. TCP is still only a window, which a loss shrinks; there is no CUBIC.

There a move starves in **2.0% of 2,004 fresh fleets, which misses the bar.** The old simulation's figure was 6.4%, with another model of TCP. The test fails above 5%, so its passing says nothing of the bar.
It found one flaw at once: a guest's faults did not count against its share of a path, so of two guests in postcopy the one with more vCPUs got three times the bytes.

## What failed

- **Allowing for jitter during a probe** saved 3 fleets of 4,008. It lengthens the queue on just the paths whose fault p99 is over its bar, so it was left out.
- **Slow start whenever sources begin to share** made a queue of 90 ms at a destination that was full already.
- **A quicker increase** saved 3 to 5 of the 59, and broke two limits on the queue.
- **Doubting a fast path at any reading that did not blame the link** retried it beside slow paths, and cost those a tenth of their rate.
