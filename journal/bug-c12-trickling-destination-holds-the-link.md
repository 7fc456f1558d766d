# C12. A far or trickling destination kept other moves off the link

**Showed.** Behind a move on a path of 20 Mbit/s and 400 ms, a move of 1.6 s took 8.2 s. In the scheduler alone, a destination that takes under 70 KB/s held the link for over half of ten minutes. A drain is delayed; no VM is at risk.

**Found by** the reviewer of the state machines and the link, in the review of 1d217ea.

**Cause.** A path on trial holds back all others. A trial lasts 8 to 24 of the peer's round trips, and can be repeated after 250 ms.

**Fix.** A path's trials may keep the link without filling it for 400 ms, and a tenth of the time that passes. For the next 8 s they run beside the other paths.

**Cost.** A fast path with an RTT of over 50 ms or so may be judged while others send, and be taken for a slow one. Its moves then share the link, in place of queueing.

**Test.** `engine/src/link/tests/order.rs`: `a_destination_that_trickles_cannot_keep_the_link`; and `core/far-path.sh` in `checks/findings`.

**Second reader.** Only read it. It changes the order of moves on a link, and nothing that a postcopy or a handover is owed.
With the fix taken out, its test fails. `far-path.sh` [passed at f2d2ae2](independent-check.md#after-the-last-fixes), in one run.
