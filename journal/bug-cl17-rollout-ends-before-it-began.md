# CL17. After the clock was put right, a rollout ended before it began

**Showed.** `report --since 1h` left the rollout out.

**Found by** the tester of the clients.

**Cause.** Its start was the time of day, and its end the term's steady clock.

**Fix.** Both are the time of day, and the end is never before the start.

**Test.** `a_rollout_ends_by_the_time_of_day_and_never_before_it_began`.
