# HI3. A move that never began stayed `in-doubt`

**Showed.** A leader died between storing an order and sending it. If the destination was silent at first, a reboot of either host or one more takeover left the move in doubt for good.

**Found by** the tester who first read the controller's state.

**Cause.** Both hosts had to vouch at once, in their old boots, and what one leader had seen was not stored.

**Fix.** The source's word is enough, since it raises its copy's epoch before it sends anything. That a later move has overtaken the order is stored. A leader settles its own unanswered orders in the same way, once they have expired by the source's clock. See [the design](what-the-store-knows.md).

**Test.** `a_move_that_its_controller_never_sent_…` and `m29_…` in `fleet/src/state/status_tests.rs`, and `checks/findings/history/unsent-in-doubt.py`.
