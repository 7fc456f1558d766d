# F2. Replacements that could not work took every batch

**Showed.** In the outsider's `narrow`, with 64 streams, a postcopy of 32 MiB took 11.5 s on a link that needs 1.3. At a load of 200, other guests waited over 3 s for a page.

**Found by** [the independent check](independent-check.md), and by the second reader of [O1](bug-o1-full-session-replaced.md).

**Cause.** Each new batch went first to an idle replacement, of which there were always dozens, and reached the stream that worked only after its timeout. And the search for that stream took 20 ms for each dead one.

**Fix.** While replacements fail and another connection works, one is tried at a time. The search goes through all streams in 320 ms, however many there are. On the same seed `narrow` then held.

**Cost.** Where only some new connections work, the streams come back more slowly.

**Test.** `core/src/source/pool/tests.rs`: `while_replacements_fail_and_a_stream_delivers_they_are_tried_one_at_a_time`, `sixty_four_dead_streams_are_tried_as_quickly_as_sixteen`.

**Second reader.** With the fix taken out, both tests fail. No new attack was run.
