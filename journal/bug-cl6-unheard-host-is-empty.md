# CL6. A host that the leader had not heard passed for empty

**Found by** the tester of the clients. After a takeover, `host consolidate` said `1 of 1 hosts emptied`, and `host list` gave 0 VMs, while two guests ran there. The tester of the history found it too, as HI17.

**Cause.** A host's view counted only what it had reported to this leader.

**Fix.** For an unheard host it counts the registry's entries. The command calls a host emptied only if that is listed, answers and has no VM.

**Test.** `a_host_that_the_leader_has_never_heard_is_not_listed_as_empty` in `fleet/src/simulator/rebalance_tests.rs`.
