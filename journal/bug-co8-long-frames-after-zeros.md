# CO8. A run of zero pages could flood a slow link

**Found by** `shutdown-called-lost.sh`, whose set-up failed in a whole run of the tests: over 100 replacement connections, and "the handover had not finished after a pause of 10s".

**Showed.** Its guest was sent over 10 Mbit/s, and postcopy was ordered at once. In 8 runs of 14 the guest moved only 15 to 30 s later, after a pause of 4 to 8 s, or stayed. In the others that took a second, with a pause under 0.6 s.
Some forty scripts send that guest over such a link.

**Cause.** A batch has as many pages as would fill a frame if they shrank as the last ones did, and a scan cuts many batches at once. The guest has 3 MiB of touched zeros below its data.
So all 16 streams took 512 KiB in place of 32, which is 7 s of that link. All timed out after 300 ms, and each replacement took a copy of the same size. We first took this for [CO5](bug-co5-many-sources-on-a-slow-link.md), until a trace showed the sizes.

**Fix.** A batch grows beyond its frame only as far as the path could bear it unshrunk: 4 ms of its capacity, and a 64th of what it has carried so far (`link/path.rs`).
In 40 runs of 40 the guest then moved within 1.3 s, with a pause under 0.5 s and at most one replacement.

A bound by the latest rate was tried first. A shaper's burst made that up to 250 times too high for a moment, and on a link that is never filled it stayed low for good.

**Cost.** Until a path has carried 32 MiB, and below 1 Gbit/s, zeros and deltas go in more frames. At 10 Gbit/s and a load of 60 to 90, three runs each, against the program before:

| 4 GiB, all touched | before | now |
| --- | --- | --- |
| only zeros | 0.8 to 1.2 s | 3.6 to 4.8 s |
| 1% data | 0.5 to 0.7 s | 1.1 to 3.2 s |

[On a quiet machine](cost-of-the-fixes.md) the zeros took 18 s, against 0.5 s in f0f1ece6. By the code that cost ends once a path has carried 32 MiB, so we kept the fix.
Letting zero pages earn long frames would end the cost, and bring the flood back after any longer run of them.

**Tests.** `a_shapers_burst_earns_no_long_frames` and `a_path_that_carries_much_bears_long_frames_unless_it_is_found_slow` hold the bound. The flood itself needs a race, so no test of whole hosts shows it each time.
