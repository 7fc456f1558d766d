# O1. A full session was replaced, which closed the only connection that worked

**Showed.** Large packets passed on one old stream and on no new connection. With 64 streams decant closed that stream after 2 s, and the guest was killed with both hosts alive.

**Found by** the outsider's check, in the review of 1d217ea.

**Cause.** Failed replacements piled up on the destination, since their FINs and `Retire`s were stuck too. At 130 it refused the next with the word for a session that it has lost.
The source opened a new session, which closes every old connection. The simulator had at most 16 streams, and excused whatever a new session closed.

**Fix.** A full session makes room, and refuses nobody. It closes the replacement that has delivered nothing and was heard longest ago. The session's first connections, and those
that have delivered pages, go only when there is no such replacement; the control connection never. The simulator draws 64 streams, and has lost that excuse.

**Cost.** None. The fix is the destination's, so it serves older sources too; an older destination still has the bug.

**Test.** `core/src/destination/machine/tests.rs`: `a_full_session_makes_room_and_keeps_its_first_connections_and_those_that_have_delivered`.

**Second reader.** Read both hosts' evictions, and ran the outsider's `narrow` with up to 64 streams, which lost no VM. It showed slow searches and [a crawl](bug-f2-replacements-take-every-batch.md), both mended.

**Left open then, and since fixed: see [silence closes no connection](silence-closes-no-connection.md).** At 95a5b6b, at a load of 37, `outsider/o1-session-full.py` lost one VM of its eight. With 16 streams, the one good connection had been silent for 10 s, and the destination had 147 connections; decant closed that one after 11.2 s.
It was not traced, and no fix was tried. The script shows it only by chance, so no test is expected to fail.
