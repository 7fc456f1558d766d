# HI9. `events --follow` dropped events after a controller's clock went back

**Showed.** A controller restarted with an earlier clock, and the follower showed none of three ends.

**Found by** the tester of the cluster's answers under faults.

**Cause.** An event with a lower number and an earlier time passed for a repeat.

**Fix.** An event is a repeat only if that number was shown with that time. Ends are never dropped, since the cursor already keeps those apart. See [the design](what-the-store-knows.md).

**Test.** `decant/src/commands/events.rs`, and `checks/findings/history/follower-drops-ends.py`.
