# C18. With postcopy forbidden, moves that shared a very slow link did not end

**Showed.** In the outsider's `calm`, seed 10020, with links of 20 Mbit/s, 16 streams, `--never 1` and no fault, at `7819d31` and at `a312475`. Seven and five moves to one destination were still active after 200 to 310 s.
They had up to 101 rounds and 586 replaced streams, and one spent 210 s in a round. In the moves that completed, 12 of 21 and 21 of 32 pauses were over `--max-downtime`, by up to a second.
Twice, at `7819d31` only, a move failed with "the downtime would still be 11ms", or 56, which was within its goal. No page was wrong.

**Found by** [the independent check](independent-check.md).

**Cause.** On such a link nearly every round ends with stragglers, and such a round neither steered the throttle nor counted as fruitless. So a guest ran at full speed through 200 rounds of 25 s.
A round was also excused if its last half second had yielded the link at all, and not if the rest of it had. A short straggling round only fills the sockets, so its rate was up to ten times the link's.
It gave the 11 ms, and later forecasts that were too short. So did a round that fitted into one burst of the shaper. The round of 210 s was no fault: a guest of 192 MiB needs that at a third of this link.

**Fix.** A straggling round counts if it lasts a second more than four times the goal. A round has yielded if it was held back for over a quarter of its time, which the scheduler now measures.
A short straggling round cannot raise the link's rate, nor a round of under 1 MiB exceed the best rate of a long one. The message gives a downtime that misses the goal, rounded up, or else blames the stragglers.
The message for a move that got no page through for 10 s now names a full link too: TCP starved two moves for that long.

**Cost.** On a slow link guests are now throttled, and moves give up, as on a fast one.

**Test.** The `c18_` tests in `engine/src/source/policy/never.rs`, `only_the_time_for_which_…` in `engine/src/link/tests/limits.rs`, and the one in `engine/src/error.rs`.

**The pause** was fixed later, by [reserving the link](reserving-the-link.md). The forecast left out the queue that other sources' sockets keep full, and the wait of up to 0.25 s for it to drain. Most of the excess below was neither: it was the test guest's own burst of writes.
With guests of 8 MiB, 19 of 25 pauses were over their goal, by up to 0.8 s, on a machine with a load of 150. Withdrawing a forecast after a long wait for the link was tried. It made the worst pauses shorter in one run and not in the next,
and most still missed their goal, so it is not in use.

A move that cannot converge still takes some 10 to 90 rounds to give up, and more while it waits for others, until [the clock ends it](giving-up-by-the-clock.md). On this link that is minutes, so that run of `calm` still ends with moves under way, in their third to ninth round.
With `--sizes 8` every move ended and the fleet came to rest, which it did not before.
It also demands 3 MB/s of a link of 2.5. Batches that time out there are sent twice ([C1](bug-c1-slow-link-livelock.md)), and a move can fail because its dials or the controller's calls do not get through.

**Second reader.** The rule for bursts failed moves on a fast link. After a slow first round (cut off, capped, or mostly holes), a guest with under 1 MiB of hot pages never had a round that could show the link's rate.
So every forecast used the first round's, and it was throttled or given up. Now quick rounds in a row add up to that 1 MiB, and do not count against the guest until then: `c18_a_slow_first_round_…`.
That was shown in the policy alone, and the slow link was not run again. The tests of the rounding and of the time held back were seen to fail without their fixes. With postcopy allowed none of this is reached.

**Second reader, of the quick rounds.** Its test fails with the old rule. Made-up rounds, in the policy alone, showed two limits. Neither can harm a guest's memory.
Rounds of one page on the wire never added up to 1 MiB, so after a first round of 20 pages a second such a move gave up in round 200, and the guest stayed. A quick round now counts as at least four pages: `c18_rounds_of_one_page_…`.
The other has no test of its own: a shaper whose burst is over 1 MiB is believed after five quick rounds of 60 pages, so that pause can miss its goal, like those above.

**Second reader, of the four pages.** Only read, and its tests run. After 64 quick rounds of one page, a burst of 256 KiB is now believed too. At worst that pause misses its goal.

**Still open: a guest that speeds up.** `pauses-on-a-shared-link.py burst` keeps that case. With [the congestion window](congestion-window.md), 6 of its 9 pauses missed 100 ms, the longest with 324.
Its guest writes the extra pages after it has been asked to pause. They must cross the link before it runs again, so only postcopy or a failed move could keep the goal, and [failing was rejected](reserving-the-link.md#options).

Failing was then tried: with postcopy forbidden, the source's bound on a pause became the goal itself. In that script all 9 moves failed, each after a forecast within the goal and a pause of the whole 100 ms, and no guest moved.
So such a guest would suffer the pause at every attempt, and its host would never drain. It was taken out again.
