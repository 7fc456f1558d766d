# C11. One connection that failed in the pause failed the move

**Showed.** With the control connection cut at the pause, the guest stood still for 1 s and stayed, though 17 others worked (K24). The simulator excused it.

**Found by** the reviewer of the state machines and the link, in the review of 1d217ea; also by the audit of known issues.

**Cause.** A ping timed out after 1 s, and so did the pause. The device state was sent once, and not kept.

**Fix.** In the pause's first second the control connection's ping times out like a batch, from 0.3 s, unless TCP is still delivering the state. The state is kept until a later ping is answered, and goes again
if another connection takes over. The guest waits for that until it has been paused for 1.5 s, but not at all if no connection is left. The simulator has lost its excuse.

**Cost.** A paused guest whose connections pass only small packets resumes after 1.5 s in place of 1.

**Test.** `core/src/source/machine/tests.rs`: `the_device_state_goes_again_when_the_control_connection_fails_in_the_pause`.

**Second reader.** Found no way to a second copy, but a new fault: the state was given time at a fixed 10 MB/s, and on a link of 20 Mbit/s 2 of 4 moves of a real QEMU stayed. Going by what TCP delivers, 6 of 6 moved, and a state of over 7 MB fails over too: `a_device_state_that_is_getting_through_slowly_is_not_sent_again`, `a_large_device_state_goes_again_too`.

**F6.** In the outsider's `narrow`, seed 8102, a guest stood paused for 3.5 s, and stayed. Its destination had not loaded: the VMM waited for a page, which before the commit goes only on the urgent or the control connection.
Each answer blocked the control connection of the moment, at 0.7, 1.2 and 2.5 s. The limit of 1.5 s was checked only every 20 ms, so the failover at 2.2 s slipped through, as others could have for 10 s. That is older than the second reader's change.
Now, until the load, a control connection that fails past the limit and the downtime goal, and is not the first to fail in that pause, ends the move at once. The cost is that such a move can no longer succeed by luck.
`a_pause_is_not_drawn_out_by_one_failover_after_another` paused for 10 s without this, and for under 2.3 s with it; `narrow` was not run again, and nobody else has read the change.

In that run 22 of 145 moves stayed after their pause, 20 of them within 1.5 s. In five earlier runs at that link rate it was 42 of 427, under other loads, so the records do not show whether the change raised the share.

**Second reader of F6's change.** It acts only before the commit, so it cannot make a second copy, and no chain of failovers gets past it. But it counted from the request to pause, as did the first fix.
After a VMM that took 1.5 s to save, a stuck state thus cost another second of pause, and then the move, though the failover had worked. All three traced failures in `narrow` were of that kind. Both now count from the save.

**When nearly all connections pass only small packets,** each try of the state used to cost a ping's timeout. Now, until the destination has loaded, the pings that look for another control connection follow 10 kB of padding,
so only a connection that passes large packets answers. No new urgent connection is dialled meanwhile. The padding is an `Allocate` of no pages, which every release takes; an older one then allocates on demand.
The cost: if no connection passes large packets and the control connection fails, the guest stays even if its state is small. After a slow save the pause can be 0.5 s longer.
Tests: `the_pause_finds_the_one_connection_that_passes_large_packets_at_the_first_try`, `a_load_whose_pages_get_stuck_on_every_connection_ends_with_the_time_for_a_failover`.

In `narrow`, seed 8102, at a load of up to 290, no VM was then lost, and 3 of 53 moves stayed in the pause. The run still failed, for eight pauses of 3 to 4 s, in each of which the checker itself held the guest for 2 s or more.
Those three were silent for 1 s, most likely since slow batches had raised the ping's timeout to the pause's own. It is now 0.5 s at most: `slow_batches_in_precopy_leave_the_pause_its_time_for_a_failover`.

**Second reader of the padding.** The two tests that were expected to fail now drop the padding with the state, as a path that drops large packets does. Where 10 kB pass and the pages then get stuck,
the pause can still last 2.3 s, as `a_pause_is_not_drawn_out_by_one_failover_after_another` shows.
