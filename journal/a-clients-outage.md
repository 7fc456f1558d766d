# What a client sees of a move

**Problem.** An agent's downtime ends when the guest runs. A client also waits for the switches, and for TCP. The aim was 100 ms at p99, beyond what the emulator costs.

**Measured** by [`decant-lab bench outage`](../docs/bench.md#what-a-client-sees) at 00a26c72; [the results](../docs/results.md#what-a-client-sees) have the table. **The aim is missed,** and decant is hardly ahead of virsh on these idle guests.

| part | ms | evidence |
| --- | --- | --- |
| The pause | 101 | The agents' own median. Twelve KVM domains with no card or disk have about 47. Why these take twice that was not traced; six pause at once here. |
| From the resume to the first answer | 41 | A ping's median of 142, less that. The emulator's translation is in it, and was not measured apart. |
| TCP's retransmission | 87 more | TCP's median is 229, and its p99 at most 272: one timeout of 200 ms. |

A destination that died in precopy added nothing, in 90 moves.

**What bounds it.** A packet that reaches the source's tap in the pause is lost, and Linux sends it again after 200 ms at the least. So no shorter pause brings a busy connection under that.
The source would have to capture what its taps are sent from the pause until the switches have learnt, and the destination write it to its own taps. That was not built.

0.3.0 was not timed: this benchmark's hosts have a setting that its agent refuses.
