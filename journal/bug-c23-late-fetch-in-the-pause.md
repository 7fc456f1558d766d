# C23. A move stays in its pause though one connection works, if the load needs a page

**Showed.** After the device state had crossed, all connections but one bulk stream passed only small packets, and the destination's VMM touched a missing page as it loaded. 4 of 48 moves failed after a pause of about 1.7 s, at a load of 380. The guests ran on.

**Found by** the independent check at be1b397.

**Cause.** Inferred from timings and the code. Before the commit a fetch goes only on the urgent connection, and then the control connection. Each must time out first, and the pause has 1.5 s from the save for a failover ([C11](bug-c11-control-fails-in-pause.md)).

**Not fixed,** and no fix was tried. More time means a longer pause for every guest whose move is going to fail, which C11 has twice had to shorten. Answers on bulk streams would need a change of the protocol. A drain repeats the move.

**Test.** `known_issue_c23_…` in `core/src/source/machine/tests.rs`. `outsider/one-left-in-the-pause.py` shows it on real processes, by chance.

**In the simulator.** Seed 628285095968, at 4c6f21f6 and f8ccf291, has the same shape with a longer pause. The load's fetch comes on an urgent connection that drops large packets, and is then closed.
The one stream that works has become the control connection, but never carries that page. The guest stays after 10 s.
