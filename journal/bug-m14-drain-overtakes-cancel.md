# M14. A drain that was repeated just after a cancel waited a minute

**Showed.** The lab's `moves_later_when_the_drain_is_repeated_after_a_cancel` failed once, at a load of 135. Its output was not kept, so the cause is from the code.

**Found by** a test of the lab. Who ran it is not recorded.

**Cause.** A cancel is answered before the move has ended. The repeated drain cleared the VM's backoff, and then the cancel's outcome arrived and set it.

**Fix.** The controller notes which moves an operator has cancelled. If the drain is asked for after that, their ends set no backoff. The operator's last word counts: a further cancel sets it after all, and so does a cancel of a move that the planner was redirecting. A cancel is noted before the source is told, since the move's end can overtake the answer.

**Cost.** None.

**Test.** `fleet/src/state/tests.rs`: `a_drain_that_is_repeated_after_a_cancel_does_not_wait_though_the_move_had_yet_to_end` and `a_cancel_backs_off_though_an_earlier_one_was_overruled_…`.

**Second reader.** Read it. A cancel that is refused is now noted too, which matters only if the move then ends as `cancelled`.
With the fix taken out, its test fails.
