# C23. A move stays in its pause though one connection works, if the load needs a page

**Showed.** After the device state had crossed, all connections but one bulk stream passed only small packets, and the destination's VMM touched a missing page as it loaded. 4 of 48 moves failed after a pause of about 1.7 s, at a load of 380. The guests ran on.

**Found by** the independent check at be1b397.

**Cause.** Inferred from timings and the code. Before the commit a fetch goes only on the urgent connection, and then the control connection. Each must time out first, and the pause has 1.5 s from the save for a failover ([C11](bug-c11-control-fails-in-pause.md)).

**Not fixed,** and no fix was tried. More time means a longer pause for every guest whose move is going to fail, which C11 has twice had to shorten. Answers on bulk streams would need a change of the protocol. A drain repeats the move.

**Test.** `known_issue_c23_…` in `core/src/source/machine/tests.rs`. `outsider/one-left-in-the-pause.py` shows it on real processes, by chance.

**In the simulator.** Seed 628285095968, at 4c6f21f6 and f8ccf291, has the same shape with a longer pause. The load's fetch comes on an urgent connection that drops large packets, and is then closed.
The one stream that works has become the control connection, but never carries that page. The guest stays after 10 s.

## Fixed

They were two bugs, and neither needed a change of the protocol.

- **The simulator's.** The trace shows a full session closing its urgent connection to make room. A connection that breaks has the faults repeated, but one that was evicted did not, and its fetches' timer went with it.
  So the page was never asked for again. In postcopy the push hid that. An eviction of the urgent connection now repeats the faults: `a_fetch_is_repeated_if_its_connection_is_closed_to_make_room`.
- **The outsider's.** After the pause's first second, the control connection's ping had 1 s, which is the pause's whole idle timeout. And a failover that found the working stream after 1.5 s was given up at the next reading.
  Now the first failure of the control connection in a load is noticed after 0.5 s, and its failover has 0.6 s, however late it comes. The padded ping finds a connection that passes pages at the first try, so one failover is enough for one fault.
  `a_load_that_needs_a_page_late_finds_the_one_connection_that_works` tries every 100 ms up to 6 s.

A move that is going to fail pauses no longer than before: the tests of those bounds are unchanged. A second fault of the control connection after 1.5 s still ends the pause, as promise 8 says.

Sending each fetched page as an acknowledged batch too was weighed. It would wake the workers in every pause with a fault, and double the bytes of a hugetlbfs fault.
