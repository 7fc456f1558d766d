# A drain leaves a destination that nobody hears

**Problem.** In `host-loses-destination` the biggest VM's destination loses its power 0.3 s into that move. The drain took 14.3 s, against 9 for `host`: the source waited out its 10 s, and only then was the VM sent again.
A move that was queued for the dead host also kept every later move queued, which the link's model showed.

| option | result |
| --- | --- |
| A shorter idle timeout | Not built. Every move would fail in a shorter blip, also one with nowhere else to go. |
| Cancel once the controller cannot reach the destination | Not built. That is also so while only the management network is down, and the move is well. |
| Cancel once the source shows a stall | Not built. A search for a connection that works shows as one too, and the source may be at fault. |
| **Cancel when both hold, the guest still runs, and it fits elsewhere** | 9.00 s, beside 8.96 for `host` (one run each). |

A stall shows after 2 s, and other moves fill the link meanwhile. So a shorter blip changes nothing. A move that has sent much waits longer, for as long as sending that again would take, as it does on [a path that has slowed](timing-a-drain.md).
It is an ordinary cancel, which a source refuses after its commit, so silence still ends no guest.

A rollout's moves keep the 10 s. It has no room to spare, and that is little beside a patch.
