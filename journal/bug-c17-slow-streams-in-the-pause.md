# C17. With postcopy forbidden, streams that turned slow in the pause drew it out

**Showed.** In the outsider's `crawl`, seed 9416 (I9), bulk streams fell to 1 Mbit/s as the guest paused. Two guests stood for 3.1 and 3.8 s, and one stayed, though the urgent connection had the whole link.

**Found by** [the independent check](independent-check.md).

**Cause.** A stream's timeout runs from its last acknowledgement, and is four times the latest latency. One that delivered a small batch now and then thus never stalled, or only after the pause's own timeout of 1 s,
and the guest waited for all that its socket held.

**Fix.** Once such a pause has outlasted its downtime goal, a stream stalls if its oldest batch was sent longer ago than the timeout of precopy. Each does so only once, since the whole link may have turned slow.

**Cost.** In a pause that has missed its goal already, what the streams hold may be sent twice.

**Test.** `core/src/source/machine/tests.rs`: `a_stream_that_turns_slow_in_a_pause_without_postcopy_is_relieved_once_the_goal_has_passed`.
In `outsider/c17-slow-in-the-pause.py`, 7 of 12 guests stayed or stood for over 2 s before the fix. With it all moved, after at most 0.8 s. The outsider's `crawl` was not run again.

**Second reader.** Without the fix its test fails, and the script had 4 of 12 guests stay or stand for over 2 s. With it none did, at a load of 114, and the longest pause was 1.5 s.
Nothing tested that a stream stalls so only once; `a_stream_is_stalled_only_once_…` now does. 60,000 fresh simulated runs broke no promise.
