# C14. On a slow link that is full, the handover could time out

**Showed.** `libvirt/source-destroyed.sh` failed in its set-up: on a link of 20 Mbit/s, a forced postcopy ended with "timed out", and the VM stayed after a pause of 1.5 s.
That set-up by itself failed in 6 of 132 moves, and in none of 156 at 1d217ea.

**Found by** a reproduction of another bug, whose set-up failed. Who ran it is not recorded.

**Cause.** In four traced failures the device state of 370 kB was getting through all the time, but shared the link with bulk streams that were still emptying their sockets. Its ping timed out after 1 s,
and its second copy was given up at 1.5 s. Since [C1](bug-c1-slow-link-livelock.md), a late acknowledgement ends the wait before the pause while the retransmission is still on its way.

**Fix.** Before the pause the source waits while two or more sockets hold frames and TCP is delivering them, for 3 s at most. With postcopy forbidden that comes before the forecast.
In the pause, a state that TCP is delivering counts as progress, and goes twice at most. A slow VMM no longer uses up the time for a failover ([C11](bug-c11-control-fails-in-pause.md)).
On one loaded machine that set-up stayed in 11 of 141 moves before, and in none of 170 after.

**Cost.** The guest runs up to 3 s longer on its source, or 0.1 s if several streams are stuck. On a link that is too slow for its state, it is now paused until that has arrived, or for 10 s, where it stayed after 1.5 s.

**Test.** `core/src/source/machine/tests.rs`: `a_device_state_that_shares_a_full_link_goes_twice_at_most_and_is_waited_for_while_it_drains`. `engine/src/source/connections.rs` tests for how long the wait lasts.
The scripts of [V1](bug-v1-dimm-unplugged-in-postcopy.md) hand over on such a link again.

**Second reader.** Only read it. The wait is bounded, ends when the session closes, and comes before the pause. The new test asserts more than the one that it replaces.
It fails if a state that TCP is delivering does not count as progress.

**A fault of the fix.** With postcopy forbidden and two or more stuck streams, every round waited 100 ms for their sockets. So the rounds could not get shorter, and a guest that needed that stayed, as not converging.
`without_the_fence_a_stragglers_copy_wins` showed it, in 8 runs of 8. Sockets that were stuck in one round are no longer waited for in the next (`only_one_round_waits_for_sockets_that_are_stuck`).

**Second reader, of that.** It kept only their number. So after one stall of 100 ms on every socket, later rounds of a move that forbids postcopy skipped the wait, though those sockets drained again.
No handover was seen to time out. A socket now counts as stuck only until TCP delivers on it: `c14_sockets_that_were_stuck_once_are_waited_for_when_they_deliver_again`, which another reader saw fail without the change.
