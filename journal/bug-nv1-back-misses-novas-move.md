# NV1. `rebalance back` exits with 0 while Nova still moves the server

**Found by** the tester of OpenStack, who repeated the command once Nova had its request.

**Cause.** A rebalance waited for its own moves, and for those that agents report. Nova takes seconds to get from a request to libvirt. Meanwhile the server counted as leaving, so no plan had it.

**Fix.** It also waits for each move that this leader has asked of Nova. A new leader lists the servers that Nova is migrating, and its rebalance waits for those, or for Nova's answer, for five minutes at most. A server that counts as leaving with no known move is named.

**Test.** `a_rebalance_waits_for_a_move_that_nova_has_accepted_from_this_leader_or_an_earlier_one`, and `a_rebalance_under_a_leader_that_nova_has_not_answered_…`.
