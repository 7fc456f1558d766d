# TO3. Two servers of one anti-affinity group were sent to one host

**Showed.** Nova had accepted one's move, and not begun it. The controller restarted, or Nova's API did. The other's drain chose the same destination.

**Found by** the second tester of the operator's tools.

**Cause.** Only the leader's memory had the first move's destination.

**Fix.** Before it asks for a move, the leader reads each other server of the group that it is not moving itself. It waits while one is migrating, whoever asked for that.

**Not chosen.** To read the destination from Nova's record of the migration. It has none until the scheduler has agreed.

**Test.** `a_server_waits_for_a_move_in_its_group_that_this_leader_did_not_ask_for`.
