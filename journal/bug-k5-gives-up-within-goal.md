# K5. With postcopy forbidden, a move gave up far within its goal

**Showed.** On a path of 250 ms, with a goal of 8 s: "after 200 rounds the downtime would still be 379ms".

**Cause.** A round whose acknowledgements took over a fixed 200 ms, or left a gap of 20 ms, counted as straggling, and that bars the switchover.

**Fix.** Both waits are longer by two RTTs and the goal, of which at most 3 s count. If late acknowledgements are still why a move gives up, the message says so.

**Cost.** A round with a stuck stream may wait that much longer, or until its batch is retransmitted.

**Test.** `engine/tests/engine/progress.rs`: `a_slow_acknowledgement_that_is_far_within_the_goal_does_not_keep_a_move_from_pausing`.
