# C25. With one connection left, a guest waited over 3 s for a page

**Showed.** In the outsider's `narrow` (659831): 3.06 s, against a limit of 3. We had blamed the machine's load, which was wrong.

**Found by** [the independent check](check-of-the-one-move.md#at-82c3b0f).

**Cause.** The source's log has no dial of a bulk stream for 3.0 s after the resume, and then 59 at once. So the batch timeout stood at its maximum. It is four times the latest acknowledgement's latency,
and precopy had just come through an outage. The working connection was an untried replacement, and those are tried one at a time until a batch times out.
A story in the simulator, an outage in precopy and then that fault, showed two more causes:

- The page that the guest waited for went as a new batch. So it came after every retransmission, and was then used to try a new connection.
- A fetch on a connection that was dialled as an urgent one was always trusted: on each useless replacement, for 0.5 s, and also once it had become the control connection.

| the longest wait in 480 runs of that story, with 16 and 64 streams | s |
| --- | --- |
| Before | 3.93 |
| A long latency is forgotten once TCP has delivered nothing for 0.4 s | 3.93, but 2.49 for 3.22 after a loss of large packets |
| The awaited page goes as the first retransmission, alone or with the above | 2.79 |
| Every answer is in doubt for 12 s after one has failed, alone* | 3.55 |
| **All three*** | **1.37** |
| And the search tries every rank of connection at once* (the commit "Send an awaited page first…") | 1.37, so it was taken out |

\* With the outage 60 ms earlier, since some runs of 64 streams had switched over before it.

**Cost.** For 12 s after a fetch has gone unanswered, each fetched page is sent twice.

**Tests.** `the_one_connection_that_carries_pages_is_soon_found_even_after_an_outage` in the simulator, `a_late_acknowledgement_lengthens_…` in the pool and `a_page_whose_answer_is_in_doubt_…` in the backlog.
