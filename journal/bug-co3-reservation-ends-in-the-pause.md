# CO3. A reservation ended 2 s into the pause

**Found by** the tester of the core. With a goal of 10 s, other hosts' precopies took four fifths of the link, and the pause lasted 14 to 17 s.

**Cause.** Each bound on a reservation was fixed, whatever the goal: 2 s for the pause, 10 s in the arbiter, and 20 s in a move that has stopped. After 1 s the pause was also paced, to an even share with the moves that had stopped.

**Fix.** A pause keeps its reservation until the commit, and is not paced. The arbiter allows 10 s and the move's goal, and renews its order to the others before they would doubt it. A move that has stopped asks for no share.
The goal is the one with which the move began, since a destination is not told of a later one.

**Cost.** Other precopies wait for the whole of a long pause.

**Test.** `a_long_pause_keeps_the_link_for_all_of_its_downtime_goal` in `engine/src/link/tests/reservations.rs`. `outsider/reservation-ends-in-the-pause.py` measures it: 5.5 s.
