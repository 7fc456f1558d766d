# PX6. Nova's timeout just after the commit made it record the wrong host

**Showed.** The guest ran on the destination, and Nova had it in `ERROR` on the source.

**Found by** the tester of the connectors.

**Cause.** The proxy refused an abort after the commit. Nova's monitor raises at any error of that call, and stops following the move. libvirt accepts an abort during Finish, and does nothing.

**Fix.** For the caller that polls its own move, an abort is a request: it succeeds, is repeated once a dead agent is back, and the polls say how the move ends. No error would do, however late. Any other caller, and one that has started postcopy, is still refused.

**A limit.** That caller can so be told that an abort has succeeded, and its guest still moves. After the commit nothing can stop the move, and of the two answers only this one keeps Nova's record true. To withhold the answer would stop its polls, and must still end in one of the two.

Before the commit the abort binds. The proxy used to give up on a frozen agent after 30 s, and accept; it now waits for that agent's word.

**Test.** `an_abort_that_comes_too_late_is_no_error_for_the_caller_that_polls`. The proxy's soak aborts from both kinds of connection. It fails if a guest moves after an accepted abort, unless that was Nova's own, found the guest paused, and was answered after the source's commit.
