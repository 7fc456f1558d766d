# C6. About 66 trials of a path overflowed a `Duration`

**Showed.** The scheduler panicked after a few minutes of made-up readings of a steady path.

**Found by** the reviewer of the state machines and the link, in the review of 1d217ea.

**Cause.** Each trial that agreed with the last doubled the time until the next, with no limit.

**Fix.** That time stops at 60 s.

**Cost.** None.

**Test.** `c6_a_path_may_be_tried_any_number_of_times` in `engine/src/link/tests/limits.rs`.

**Second reader.** Without the limit its test overflows. 20,000 seeds of extreme advice and timings (`extremes.rs`) made nothing panic.
