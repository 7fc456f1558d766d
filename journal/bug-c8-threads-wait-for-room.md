# C8. A destination that waited for room gained 15 threads a second

**Showed.** With a full tmpfs in postcopy, the agent had over 1,100 threads after 90 s.

**Found by** the reviewer of the state machines and the link, in the review of 1d217ea.

**Cause.** A connection's thread waited for room though its connection had been closed, and the source dialled another.

**Fix.** It stops waiting once either end has closed its connection. Its batch was not acknowledged, so it comes again. The move now times the wait, since no one thread sees all of it.
The source still dials replacements meanwhile, so the threads can reach the limit of 130 connections for a session. They stop there.

**Cost.** None.

**Test.** `c8_a_destination_that_waits_for_room_…` in `engine/tests/engine/regions/postcopy.rs`, and `checks/findings/core/full-tmpfs.sh`.

**Second reader.** Read it. A frame that is given up is not acknowledged, and raises no version of the run that failed, so it comes again.
The test fails without either half of the fix. By hand, 600 streams each sent a batch to a full tmpfs and stayed open. The threads peaked at 133 and settled at 130, ended with their connections, and every page then arrived right.
