# CL14. `events --follow` on a full disk exited with 0

**Found by** the tester of the clients. It wrote nothing, and said nothing. `vm console --follow` had the same lines.

**Cause.** Any failed write was taken for a closed pipe.

**Fix.** One function prints for all of them, and only a closed pipe is no error.

**Test.** `events_that_cannot_be_printed_as_they_come_are_a_failure` in `decant/tests/cli/mishaps.rs`.
