# CO1. A paused guest waited for a dead destination for all of `--max-downtime`

**Found by** the tester of the core. With a goal of 40 s it stood still for 40 s, where 10 are promised.

**Cause.** The goal was the timeout for a silence too, with no upper bound.

**Fix.** The waits for a silent destination and for a failover are the goal, but 10 s at most. A destination that makes progress still has twice the goal.

**Test.** `a_paused_guest_waits_ten_seconds_at_most_for_a_silent_destination` in `core/src/source/machine/tests.rs`.
