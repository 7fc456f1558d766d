# Silence pauses a postcopy, and only evidence ends it

**Problem.** The destination guessed from 30 s of silence that its source was dead. One fault of 60 s killed 3 VMs of 3 while the controller heard both hosts: a cut path, a path that dropped large packets, and a source whose agent was down.
A source that had rebooted, and said so, was waited for. Each correction of the guess had left a narrower case ([C20](bug-c20-backoff-joins-two-outages.md), [K25](bug-k25-restarts-renew-the-timeout.md)).

**Who keeps the time.** Only the last of these was built.

| option | why, or why not |
| --- | --- |
| A longer timeout alone | A path that is down for longer still kills, and a source that has rebooted is waited for longer. |
| The destination keeps its timer, and the controller renews it while it hears the source | It needs no new field. But a destination that is cut off cannot be renewed, and a controller that is down would cost VMs. |
| The controller tells the destination `forever` | 39a7c91 would obey that, and cannot be told to stop. The status would show a timeout that is not the move's. |
| **A field of the attempt, `timed_by_controller`.** The controller counts, and the destination checks its own silence before it obeys | A controller that is down, cut off or new can only delay. 39a7c91 ignores the field and leaves it out, so a mixed pair has the plain timer. |

**Hearing a machine.** An agent that is down or frozen sends no report, and its pages are safe. So the controller opens a bare TCP connection to it: a refusal is an answer. It holds an accepted connection with keepalives,
since a frozen agent's queue fills and its kernel then drops SYNs. A firewall that rejects in the host's name passes for the host, which errs towards waiting.

**A cost that we nearly missed.** If the commit is lost, the destination gives up after 10 s and the guest is paused on its source. That source used to hold its copy after 30 s, and the controller then resumed it.
The new default would have made that 10 minutes. So the controller tells a source to stop waiting once its destination has ended the move.

**The stored default.** 39a7c91 wrote its 30 s into each VM's parameters, where it cannot be told from a choice. It is read as today's default, from a record and from such an agent's report. A 30 s that is chosen now is stored with a mark.

**What went.** The 20 s for a search and the 5 minutes for a trickle; knocks; the doubled timeout and `caps_rto`; the silence that was saved for the next agent, with the step file's second byte; and the limit on waiting for memory.
With no knocks, a stuck handshake can hide a source for 3 s more, so the time to be heard went from 2.2 s to 5.
The kernel's count of a connection's bytes stayed: with no controller, it alone tells a slow frame from silence.

**What it costs.** The guest of a source that stays off waits for 10 minutes, not 33 s, unless someone removes that host. Long stalls can trip a guest's watchdog. A source that is cut off from everything for longer than the timeout still loses its VM; only its BMC could tell.
