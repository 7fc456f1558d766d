# CO5. Many moves into one slow link flooded it with replacement streams

**Found by** the tester of the core. Of 16 moves into 20 Mbit/s, 2 to 5 failed in their pause. Faults took 3 s, and the destination's agent up to 486 MiB.

**Cause.** Each move kept over a megabyte in its sockets, whatever its share of the link. Batches timed out and were sent again, on new streams, so load caused more load.

**Fix.** [A congestion window](congestion-window.md).

**Test.** As for [CO4](bug-co4-slow-link-after-a-fast-move.md). `outsider/many-sources-on-a-slow-link.py` measures it: no failure, faults of 0.6 s, and 106 MiB.

That fix was undone. [A second](congestion-window.md#the-second-attempt-comes-back) is in the product.
