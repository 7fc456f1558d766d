# A destination forgets a peak that starves a source

**Problem.** In the outsider's `mixed`, seed 226944, a move of one stream got a tenth of its destination's link for 4.3 s, beside another source's 16 ([the check](check-of-the-one-move.md)). That link had just fallen from 3 Gbit/s to 100 Mbit/s.
`checks/findings/outsider/one-stream-on-a-slowed-link.py` does the same, and showed it every time.

**Cause.** The starved source did notice, and both sources did pace themselves. But a fair share is the destination's peak rate over the number of sources, and no source goes under 85% of it.
The peak lasted as long as anyone pinged. So the trace has both "paced" at 151 MB/s, on a link of 12.5. A shaper's burst does the same on a slow link, which is how 2.5 MB/s [passed for 4](giving-up-by-the-clock.md).

**Options.** The figure is the one stream's worst 3 s in a run, in MB/s. An even share is 6.25, and the judge demands 3. The load was 37 to 77.

| the peak is measured anew | runs under 3 | worst 3 s |
| --- | --- | --- |
| Never | 3 of 3 | 0.4 to 0.5 |
| After 500 ms under 80% of it | 3 of 7 | 0.7 to 3.9 |
| After 250 ms under 90%, whenever there are two sources | 0 of 12 | 3.2 to 4.6 |
| **The same, only while a source says that it is starved** | 0 of 6 | 3.9 to 4.3 |

The 80% was meant to stay clear of the 85% that paced sources add up to. That left a gap. A burst set the peak at 14.6 MB/s, so the full link ran at 86% of it: too high to be forgotten, and too low to count as full.
A queue on a link that is not full is taken for someone else's, so the sources doubled their tolerance until it covered the whole buffer. One threshold must serve both questions.

**The choice** is the last, since it changes nothing until a source starves. Nor is the peak forgotten while a guest is arriving: there it keeps a foreign queue from making a postcopy's rate collapse.
So a postcopy can still begin with a peak that is too high, and its faults then meet TCP's queue.

**The count of sources** jumped because a source called itself idle 50 ms after its last write, while on a slow link its sockets send for a second more. Now it is idle only once they are empty. That was not measured by itself.

**The model** of the link had no arrivals, so it took a postcopy for a starved source. It has them now.
