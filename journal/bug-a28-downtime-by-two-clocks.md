# A28. A downtime came from two hosts' clocks

**Found by** the audit of what the documents admit.

**Showed.** A cut held up the commit, the source's agent restarted, and the destination's clock was 20 s behind. A pause of 3.61 s was reported as 0.04 s.

**Cause.** With no measurement, the controller compares the hosts' timelines. If those put an effect before its cause, it assumed the least skew that restores the order, and so a commit that took no time.

**Fix.** Clocks that are seen to differ now give the longest that the pause can have been (`state/downtime.rs`). The same run reports 3.63 s.

**Test.** `a_downtime_that_the_source_did_not_measure_comes_from_the_timelines`, and `history/downtime-by-two-clocks.py 20`.

**That left it open** if the destination's clock is behind by less than the commit's delay, since nothing is then out of order. `downtime-by-two-clocks.py 2` reports 1.61 s for 3.60.

**Tried.** A build that always gives that bound reported 3.57 s for 3.55. It was not kept: the bound includes the destination's head start, and the estimate also stands in for an ordinary move's figure until its source has reported.
By [one domain's figures](answers-of-a-night.md), a pause of 113 ms would then be shown as about 260 ms, with clocks that agree. An exact figure needs the destination to time its part of the handover.

## Fixed: no estimate

The bound is now always given, marked `is_downtime_bound`, and shown as "at most". An ordinary move's figure stays the source's measurement: its end waits for a source that answers and has yet to report its commit.
The test is now `an_unmeasured_downtime_is_a_bound`, and `downtime-by-two-clocks.py 2` is a regression case.
