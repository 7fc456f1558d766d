# Judging promise 8: a hang has no clock

## The problem

Promise 8 says that every move ends, and that a guest which waits for a page gets it. The lab could not break a migration in the three ways that
broke that promise (no new connections, one silent connection, no large packets), and it would have reported a hang only as a late drain.

## What counts as a hang

The promise names no time, and a guest may fairly wait until the bulk streams bring its page.

| option | against |
| --- | --- |
| A fixed limit on a wait, of a few seconds | A speed test in disguise. It fails a sound engine on a slow link. |
| No progress in the engine's own figures | The checker may not believe the engine. An engine that replaces stalled streams for ever keeps `sent_bytes` rising. |
| **A limit that only a hang reaches** | A stall of seconds passes. `stall_ms` and `fault_max_us` show those. |

The limit is a fixed part for timeouts, plus three times the time to send all the fleet's memory over its slowest link; [docs/lab.md](../docs/lab.md#what-it-believes) has
the figures. Time in which the hosts were kept apart does not count towards a wait. It does count towards a move, since silence must end one.

Waits are seen from outside. Each guest thread raises a counter before and after its first load of a page, and the lab notes a counter that
stays odd. Timing the load in the thread would never report the one that does not return.

A block on new connections is no excuse by itself, nor together with the loss of any one connection, the control connection included. It is silence only
after something has closed them all.

## The first release's engine under the new faults

| workload | result |
| --- | --- |
| `fault-no-connect.toml` | Promise 4: the guest was killed after the grace, with both hosts alive. |
| `fault-drop-large.toml` | Promise 8: the move had not ended at the deadline of 60 s. |
| `fault-urgent-cut.toml` | **`ok` in 20 runs of 20.** |

We expected the third to hang. That engine hangs only if the source has struck a page off as fetched and the answer is then lost. The original reproduction dropped
only what the source sent, so fetches kept arriving. A `cut` stops them too, so only those in flight at that instant count. The guest stalled for up to 8.7 s, until bulk brought its
pages, and the move completed.

Our next guess was that 5 ms of delay at the source would always catch an answer in flight. With four threads it hung 1 run of 3, perhaps because the old source strikes a page
off only if it gets a lock at the first try; we did not trace that. With 32 threads it hung 6 of 6, and that is `fault-urgent-cut-in-flight.toml`. The checker then reports both a guest left waiting and a move that does not end.
