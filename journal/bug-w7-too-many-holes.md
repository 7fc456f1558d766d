# W7. A huge guest with scattered holes overflowed a message

**Showed.** With every other page a hole, a guest of over 258 GiB ended its agent at each attempt.

**Found by** the reviewer of the page path, in the review of 1d217ea.

**Cause.** `Allocate` listed every extent, and a frame that was too long was an assertion.

**Fix.** It lists merged chunks, at most 100,000 stretches. A frame that is too long fails its connection.
A new session in postcopy also pushed nothing until it had found every hole, which could outlast the timeout. It now looks for 5 s at most, and reads the rest.

**Cost.** Holes that it had no time for are read, and sent as zero markers.

**Test.** `w7_scattered_holes_…` in `engine/tests/engine/holes.rs`, `w7_the_search_…` in `engine/src/source/tests.rs`, and `checks/findings/pages/w7-extents.sh`.

**Second reader.** `w7_the_search_…` fails without the deadline.
`w7_scattered_holes_…` fails if every extent is listed.
