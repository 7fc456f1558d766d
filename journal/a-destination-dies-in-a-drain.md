# What a destination's death costs a drain

**Question.** If a destination dies at a drain's peak, how much longer does the drain take than the rest of its work?

**Answer.** What had been sent there, and up to 3 s of an idle link. Nothing was changed. These are single runs on a busy machine, in which no VM was harmed.

| drain | the link's time, s | with no death, s | with one, s |
| --- | --- | --- | --- |
| Nine VMs of 128 MiB, to three hosts at 1 Gbit/s; one falls silent | 9.7 | 12.0 | 11.4, 11.6, 11.7, 14.8 |
| The same; its agent is killed | 9.7 | 12.0 | 12.4 |
| Three VMs of 384 MiB, to two hosts | 9.7 | | 15.6, with 29% more bytes |
| Eight domains, to two hosts at 300 Mbit/s; one is cut off in the set-ups | 11.4 | 15.4 | 15.3 |
| The same, after 4 s | 11.4 | 15.4 | 17.9 |
| The same, with local disks | 13 | | 19.0 |

**Why.** The source gives the link to its other paths within 50 ms of the silence. The controller calls the host unreachable after 3 s, and then cancels the moves to it (`planner/lost_destination.rs`).
Until then those moves keep their places among the four, and new ones may be ordered there. So the link idles if the others end meanwhile: for about a second in three of these runs.
In the run of 14.8 s it was half idle for 4 s. That did not repeat, and was not traced.

A death between a guest's pause and its last page is another matter, and [the promises](../docs/promises.md) cover it.
