# HI19. After a takeover `migration show VM` gave an older move

**Showed.** A move failed to start, and the controller restarted. The VM's latest move was then the one before.

**Found by** the tester of the cluster's answers under faults, in its random runs.

**Cause.** Moves were ordered by their hosts' clocks, and that one had no time at all.

**Fix.** The controller gives each move a rising number, and stores it. See [the design](what-the-store-knows.md).

**Test.** `a_vms_moves_keep_their_order_…` in `fleet/src/state/status_tests.rs`, and `checks/findings/history/show-picks-an-older-move.py`.
