# Any connection will do

## The problem

The first release could lose or hang a VM with both hosts alive ([F3 to F5, F10 and F15](findings.md)). The cause was one design decision: a session was
all or nothing. Its control and urgent connections could not be replaced alone, a stream that could not be redialled ended it, and only control
messages counted as life. Twelve tests in `engine/tests/engine/progress.rs` were written first, and failed on the old engine.

## Who does a dead connection's work

| option | against |
| --- | --- |
| Keep redialling streams, and put `TCP_USER_TIMEOUT` on the urgent socket, as the findings suggested | Losing the control connection still needs a new one. A firewall that refuses new connections, and one reset, would kill a VM that has 17 working connections. |
| End the session as before, and greet again on the connections that survive | A stream may be blocked in mid-frame, each dead survivor costs a timeout, and a session of one connection still has no way to carry pages. |
| **Every connection carries every kind of frame; "control" and "urgent" are only preferences** | A reader thread for each stream on the source: 16 more, all asleep. |

None of the first two was built. With the third, the code for a connection is the same at both ends whatever its lane, and `source/urgent.rs` went.

Two rules came from thinking through a cut *and* a firewall together. **Nothing is closed for silence until another connection is known to work**: a
failover that closed one connection a second would use them all up during a cut of 20 s. And **a fetch is answered on the connection that carried it**, not
through the bulk queue, which is the very thing that is stuck when it matters.

## A fetched page is owed until it is acknowledged

| option | cost |
| --- | --- |
| Acknowledge each answer | A system call and a wake-up for each of up to 30,000 faults a second, on the fault path. It needs both hosts upgraded. |
| Send fetched pages in the bulk as well | About 3% of a postcopy's link. |
| **Send them again last, once all else is acknowledged** | Whatever the source sends between its last acknowledgement and hearing `Completed`. |

That last cost is not zero. The test of the metrics found `sent_bytes` still rising after `completed`; a migration's figures now stop when it ends.

## What counts as progress

The source counts the time since the last acknowledgement while one is due. The destination, after the commit, counts the time since a page last became
final. That second rule needed a change elsewhere: of two guests in postcopy the older used to get the whole link, and the younger would now have been killed for
it. They share. A destination does not hold a source of the first release to the rule.

A lost batch used to be owed again and wait for the next round. So a path that dropped every page could reach "nothing in flight", pause the guest, pass the
small device state and commit, and the VM was lost. Lost batches are now retransmitted at once, and the pause waits until all are acknowledged.

## A destination whose agent comes back late

The source gave up after the grace and said so, and the returning agent killed a guest whose every page was still there. We weighed a new transition from
`InDoubt` back to `Committed`. It would have reopened an ended migration for the agent, the controller and the metrics. Instead the attempt stays ended, and the
held copy serves pages (`source/held.rs`) until it is released. The controller already knew what to do when a destination says `Completed`. The one new hazard is
`vm release --resume`: a page is checked against the release *after* it is read, so none that the resumed guest has written can be sent.

## The disks and the holes

The scan and the wait for QEMU's disks moved to a thread of their own, with no lock held. It runs ahead by four times what was sent during the last wait, so it
finds the length that a slow disk needs and protects no further ahead for a quick one. The search for holes in a new session runs once, after pings and fetches
have started.

## What we got wrong

- With the new link a writer waits for room in its socket. After a failover had forgotten what was in flight, a writer that was blocked on a black-holed
  stream was watched by nobody, and the move hung. `postcopy_finishes_on_the_urgent_connection_alone` caught it. The watchdog now also watches blocked writers.
- A second reader found [three faults with peers of the first release](independent-check.md).
- The engine's tests began to fail on a loaded machine, and we blamed the flood tests. They failed without those too. With a process for each test, 266 of 268
  runs passed, and the other two were a race in one test's tap. All the guests in one process share one mmap lock, so four tests ran at a time, until [each got a process](engine-tests.md).

Left: stalled streams are found one at a time, 0.3 to 0.6 s each.
