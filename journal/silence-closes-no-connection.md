# Silence closes no connection

**Problem.** With large packets passing on one old stream only, and that stream silent for a few seconds, decant closed it and the VM was lost with both hosts alive.
[An earlier fix](bug-o1-full-session-replaced.md) left this at one move in eight. `checks/findings/outsider/small-batch.py` made it 3 or 4 of 4.

**Cause.** A replacement proved itself by any acknowledged batch, and a stalled stream was then closed. A batch of zero pages is 52 bytes, and passes a path that drops pages.
So useless replacements closed the old streams one by one. The destination's eviction took such a batch for proof too. The simulator's guests had no zero pages, and its checker excused a close for each replacement.

| option | result |
| --- | --- |
| Close a stalled stream only after a large batch on its replacement | Not built. It keeps a guess, since a batch that passed once says little of the next. |
| A small pool with no hedging, rationing or backoff (545 lines for 779) | It loses no VM. But postcopy under `crawl` took 2.9, 17 and 18 s (median, p90, worst) for 0.9, 3.3 and 4.2, and under `narrow` 2.6, 8.6 and 16 for 2.6, 3.8 and 5.9. One pair of runs each. |
| At the limit of 130, close the youngest stalled connection | Not built. The destination does not know which have stalled, and its youngest is one that has only just been dialled. |
| **Close nothing until the session is full, and then first what has never carried 16 KiB in one frame** | The script loses 0 VMs of 4. The hedging stays. |

**Cost.** Stalled connections stay open, so a move under a lasting fault holds up to 130 sockets, and as many threads on its destination. Streams that recover stay open beside their replacements, but no more than `--streams` have batches at once.
Without that limit, a destination on a link of 20 Mbit/s had 95 threads with no fault; by the code, each recovered stream lengthens the others' waits.

**Tests.** The simulator's guests have zero pages, and its checker asserts the rule on both hosts. `replacements_that_deliver_only_small_batches_never_cost_a_connection_that_has_carried_pages` is the pool's.
