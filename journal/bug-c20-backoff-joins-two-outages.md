# C20. Before Linux 6.15, TCP's backoff can join two outages

**Showed.** Once in [a million simulated runs](independent-check.md#after-the-last-fixes): seed 944056238723. New connections were blocked and the bulk streams dead. A cut of 29.5 s began at the commit,
and 21.6 s after its end large packets were dropped for 30 s. The timeout was 30 s, and the guest was killed after 80 s with no page.

**Found by** the simulator, in [the independent check](independent-check.md).

**Cause.** Backoff kept the last two connections silent for all but 80 ms of the gap, so no page passed in it. [C3](bug-c3-uncapped-backoff.md)'s doubled timeout allows for one outage.

**Left open then, and since fixed: see [silence pauses a postcopy](silence-pauses-a-postcopy.md).** No fix was coded. The agents cannot shorten that backoff, and with no new connection they cannot tell it from the cut. A longer wait would save this seed, but no finite one closes the bug:
each further outage can begin in the backoff of the one before, and a guest that gets no page must be ended in a stated time. A kernel that caps its backoff, or a longer postcopy timeout, avoids this case.

**Test.** `known_issue_c20_two_outages_that_backoff_joins_are_survived`, which is expected to fail.

**A tester** found the two outages in that seed's trace, and the test's seed broke no promise once the backoff was capped, so it fails for its stated reason. Its clock and its draws are simulated, and 40 runs printed the same.
