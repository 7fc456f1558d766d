# Y2. A destination made its source pile up connections and threads

**Showed.** A destination that acknowledged one batch on each urgent connection, and then called it stalled, gave its source 27 more threads a second until it aborted.

**Found by** the reviewer of the wire, in the review of 1d217ea.

**Cause.** Only the destination bounded a session. The source never closed an urgent connection that had once delivered, since that may be the last that works.

**Fix.** The source keeps at most 130 too. For each new one beyond that it closes the least useful: one on probation, or else the stalled or urgent one that delivered longest ago.

**Cost.** None.

**Test.** `core/src/source/pool/tests.rs`: `a_destination_that_keeps_asking_for_urgent_connections_cannot_pile_them_up`.

**Second reader.** Ran the hostile destination that first showed it against the engine, for 20 s. The source's urgent threads stopped at 130.
With the fix taken out, its test fails.
