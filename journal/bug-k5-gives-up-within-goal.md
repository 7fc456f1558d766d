# K5. With postcopy forbidden, a move gave up far within its goal

**Showed.** On a path of 250 ms, with a goal of 8 s: "after 200 rounds the downtime would still be 379ms".

**Found by** the audit of known issues, in the review of 1d217ea.

**Cause.** A round whose acknowledgements took over a fixed 200 ms, or left a gap of 20 ms, counted as straggling, and that bars the switchover.

**Fix.** Both waits are longer by two RTTs and the goal, of which at most 3 s count. If late acknowledgements are still why a move gives up, the message says so.

**Cost.** A round with a stuck stream may wait that much longer, or until its batch is retransmitted.

**Test.** `engine/tests/engine/progress.rs`: `a_slow_acknowledgement_that_is_far_within_the_goal_does_not_keep_a_move_from_pausing`.

**Second reader.** Read the fix, and found no way to a wrong page or an endless wait: the pause still waits for every acknowledgement, and a cancel ends the longer wait at once. A request for postcopy is noticed only after it.
An acknowledgement may take 0.2 s more than the goal and not count as late, as before the fix, so the pause can miss the goal by that much.
With the fix taken out, its test fails.
